# failback-after-recovered-move

**Found by** a model tester of recoveries.

**How it showed.** Three controllers were moved while two were down, and a recovery that removed nobody let them vote. Their old folders later made a quorum with those two, and a linearizable read lacked a saved drain.

**Cause.** Any recovery admitted a moved folder. But only two members that had not moved knew of it.

**Fix.** A moved folder votes after a recovery only once three of seven that have not moved are in its epoch, or if the order accepts a loss. That goes by their own word, so a liar among the three defeats it.

**Test.** `TestARecoveryAdmitsMovedFoldersOnceThoseLeftBehindHaveNoQuorum` in internal/replica; `lab/cases/admitted/failback-after-recovered-move`.
