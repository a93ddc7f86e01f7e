# new-key-leaves-flows-trusted

**Found by** a model tester of the fixes to what blocks do.

**How it showed.** A switch's agent was killed, and its rule was deleted from the bridge, so the view had a false rule under the old key. That stands in for a thief's report. The key was replaced, and `switch --json` said `restored`. 15 s later `service status` still gave the service as carrying, while 0 of 20 packets arrived. It showed in 2 of 2 runs. In a cluster that had once been recovered the service was down, in 2 of 2.

The text of `cairnctl switch` and of `cairnctl flows` shows no doubt either.

**Promise.** docs/reference/view.md: "After a new key the flows are in doubt, as `restored`, until the switch's survey."

**Class.** wrong. It is the remainder of new-key-keeps-thiefs-flows, which is listed as fixed.

**Cause.** `index.restored` in package forwarding still begins with `x.recovery > 0`. The open entry named that as a cause, and cf89b0b9 took it out of the entry and left the code. The test asks `View.Restored`, and not forwarding.

**For a fix.** In a recovered cluster, a routine new key makes a service that delivers 20 of 20 "down", as "a switch is not back from a recovery". Without the condition, every cluster would say so.

**Test.** `lab/cases/use/new-key-leaves-flows-trusted`.
