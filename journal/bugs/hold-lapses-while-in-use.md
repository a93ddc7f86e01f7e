# hold-lapses-while-in-use

**Found by** the tester of the clients (a model).

**How it showed.** A route at a held version failed 20 s after a link had been read at it.

**Cause.** Each controller timed the hold by the reads that it got itself, and a read goes to one or three.

**Fix.** A read of a named version polls all controllers anyway. That poll now says which version is in use, at most every 5 s, and controllers wait
70 s to allow for that. So a read by any program counts, also by a `cairnctl` that exits at once. The ten minutes now belong to the version, so
holding it again does not restart them once the ring has let it go.

**Test.** `TestAnyUseRenewsAHoldEverywhereForTenMinutes` in client.

**Cost.** One unshared poll in 5 s for each named version. A read with `From` renews the hold only at that controller.

**What did not work.** A timer in the holding client was the first plan. It would have missed reads by other programs.
