# unheld-read-fails-midway

**Found by** the lead (a model), from reading.

**How it showed.** In a test, the controllers fail each request to hold a version, for another reason than lack of room. A slow read of all flows gives its caller some, loses its version, and fails for good. **Class:** refusal.

**Cause.** `secure` took every error but `errFull` for a hold. It also had its own way to hold, which told the controllers only once.

**Fix.** It is now `keep` with no delay, and a wait for the answers. With no hold, for any reason, the caller sees nothing until all has come, and the read can start again.
`Hold` now releases the version of every try but the one that it returns. A tester had read that a linearizable one could leave its hold behind; I found no way to that but a recovery during the read.

**Test.** `TestAReadWithNoHoldGivesNoFlowUntilItHasAll`.
