# withdrawn-file-submitted

**Found by** a model tester of the fixes to changes of the plan.

**How it showed.** With the last reader's key lost, the operators signed a change that admits another. One then withdrew it with `--offline`, and `plan check` said WITHDRAWN. `cairn controller --submit` took that same file, and the key could read the view. It showed in 4 of 4 runs. `plan apply` refused the file in 2 of 2.

**Promise.** One operator can withdraw a signed change, and a file that holds a withdrawal is refused. docs/reference/plan.md says that of `sign` and `apply`, and that only "other copies" stay good. With no reader, the file is the only place that a withdrawal can reach.

**Class.** hole. It is the remainder of withdrawn-file-applied.

**Cause.** `readSigned` in cmd/cairn/controller.go takes the change from the proposal, and never looks at its withdrawal.

**Fix.** `readSigned` makes the check that `apply` does.

**Test.** `TestAControllerSubmitsNoFileThatHoldsAWithdrawal`, and `lab/cases/admitted/withdrawn-file-submitted`.
