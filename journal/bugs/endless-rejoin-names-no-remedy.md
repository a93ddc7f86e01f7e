# endless-rejoin-names-no-remedy

**Found by** a tester of the promises (a model), on seven real controllers.

**How it showed.** Three controllers were put back on old disks, and rightly gave up their memory. `status` said of each "waiting for the others to commit its rejoin", which four can never do.
It said of two others that they were probing. Nothing said that the wait had no end.

**Fix** (a model). `status` says `RECOVERY NEEDED` and gives the first command, once the controllers that are not rejoining are fewer than a quorum. A controller that has lost its memory is in that phase
even while it is behind, since after a rollback of all it can never catch up.

**Tests.** `TestStatusNamesTheRecoveryOnceNoRejoinCanCommit` in internal/cli/read, and `TestAControllerThatHasLostItsMemorySaysSoWhileItCannotCatchUp` in lab/sim.
