# no-reader-left

**Found by** the tester of the operator's tools (a model), as a lead. Reading the code confirmed it: only a reader's key passes the API's handshake, and a recovery cannot add one.

**How it showed.** With the only reader's key lost, or after a recovery to before its rotation, the operators could sign a change but nobody could hand it in. No controller could ever be evicted again.

**Cause.** The API was the only way in for a change.

**Fix.** `plan draft --backup` drafts from a backup, and `cairn controller --submit` hands a signed change in. Neither gives anybody a new power: a controller could always propose a signed change.

**Not taken.** Admitting operators' or controllers' keys to the API is less code, but one stolen operator's key could then read the whole view, where today it can do nothing.

**Cost.** Two flags, and one controller's restart when they are needed.

**Test.** `TestTheOnlyReadersKeyIsLost`, on real processes.
