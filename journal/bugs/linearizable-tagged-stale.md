# linearizable-tagged-stale

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** One `Client` made plain and linearizable reads while a controller's answers were late. Some linearizable ones came back with no error, tagged stale.

**Cause.** A stale plain read raised the client's floor past the barrier's version. The linearizable read was then of the floor, and took over its doubt.

**Fix.** Such a read waits up to 3 s for the floor to pass [the one test of "saved"](../one-test-of-saved.md), and otherwise fails with `ErrUnavailable`. `read` returns no linearizable answer with a stale tag, whatever the reason.

**Test.** `TestALinearizableReadPastAnUnsavedFloorIsFreshOrFails` in client.
