# undone-apply-returns

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** applications.

**How it showed.** The wrong file was applied and interrupted, and the right one applied at once. That run said "saved", and hundreds of services kept the wrong definition.

**Cause.** The first run's writes waited at the controllers for the grant's rate. The second compared before they landed, and sent nothing for those rows.

**Fix.** `apply` saves a write that changes nothing before it compares. If another holder's numbers lie among its own, it compares again, and fails unless the services match.

**Test.** `TestADeadHoldersWriteDoesNotUndoAnApply` and `TestAWaitNoticesAWriteThatCameBeforeItsLast` in internal/cli/provision, and the case.

**Cost.** One more commit and one more number for each `apply`, and a line in `history`.
