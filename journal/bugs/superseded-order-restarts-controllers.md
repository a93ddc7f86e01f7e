# superseded-order-restarts-controllers

**Found by** a tester (a model), by reading, and then shown on real controllers.

**How it showed.** An order was half applied, and a second superseded it. Applying the first again then ran for the desk's whole two minutes. It restarted the survivors at each try, and a new epoch needs 3 s of quiet for its first block.
Any reader with a copy of the first order could have gone on until that expired. An order could restart a controller that it removes in the same way.

**Cause.** A lineage joins with any order that it supersedes, so the checks passed. The step then changed nothing, or failed, and the desk asked again.

**Fix.** A controller refuses, before it restarts, an order whose epoch it has passed without it, or that removes it. So does `recover apply` on a folder.

**Tests.** `TestAHalfAppliedOrderIsSupersededOnRunningControllers`, `TestASupersededOrderMovesNoControllerThatHasEnteredItsSuccessor` and `TestNoStepIsBegunThatCannotBeDone`.
