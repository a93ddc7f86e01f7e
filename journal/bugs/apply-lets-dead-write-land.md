# apply-lets-dead-write-land

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** applications.

**How it showed.** A job's removal was caught in a site that was cut off. Its successor applied the right file, and was told "saved". When the line returned, the service was deleted.

**Cause.** With no difference `apply` sent nothing, and only a write takes the number of a dead writer's.

**Fix.** That of [undone-apply-returns](undone-apply-returns.md).

**Test.** `TestADeadHoldersWriteDoesNotUndoAnApply` in internal/cli/provision, and the case.

**Cost.** An `apply` with nothing to do now needs a key that may write.
