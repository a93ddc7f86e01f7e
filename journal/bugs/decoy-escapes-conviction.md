# decoy-escapes-conviction

**Found by** the tester of liars (a model).

**How it showed.** A liar put an empty proof before each forged report. Its peers recorded an offence for the proof, and it was never convicted.

**Cause.** A batch's check kept only its first certain flaw, and nothing can be proved of an entry that parses and is no report.

**Fix.** A flaw lists every entry at fault, and `accuse.BadBatch` tries them until one gives a proof. Ranking kinds of flaw would not have done: a malformed entry can be proved, unless it is too long for a proof, and so would be the next decoy.

Two more choices of the signer's went the same way. A malformed entry now convicts under any root, since its proof needs none. And a proof that does not even parse is a certain offence under any root.

**Tests.** `TestEntriesThatProveNothingShieldNoLie` in `accuse`, and `TestAMalformedProofIsCertainUnderAnyRootAndHidesNoOtherFlaw` in `derive`.

**Cost.** A batch full of suspects may take a signature check for each, in a job of low priority, one at a time for each peer.

**Left.** Entries past a batch's declared length are not looked at, as that is what bounds the work. Such a batch is an offence.
