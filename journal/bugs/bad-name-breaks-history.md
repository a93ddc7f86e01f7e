# bad-name-breaks-history

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** One refused write had a name in Latin-1. `history` then failed for every page that had it, so a key could hide its other writes.

**Cause.** The log's decoder takes any bytes for a text, and the answer's encoders take only UTF-8.

**Fix.** `evidence.Printable` mends every text of the write that is shown. The signed bytes go with it as they are, and the client checks the one against the other. To refuse such writes would not have helped the archives that hold one.

**Test.** `TestAWriteWithBadTextInEveryFieldCanBeShown`, and the case.
