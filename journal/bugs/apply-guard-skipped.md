# A change that waited for its predecessor skipped the guards

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** Two changes were applied from two terminals, the second a moment early. It was certified unchecked, and cut a switch off.

**Cause.** The guards ran once, before `Apply`, and passed if the plan was not yet the one that the change follows. `Apply` then waited for that plan, and sent.

**Fix.** Guards are a part of `Apply`, and run before each sending, only when the change's turn has come, on a linearizable read. A drain's guard does too. Once a copy has been sent an objection stops further sendings, but the outcome is reported as unknown, since that copy may commit.

That still left the moment between the last look and the commit. So a change of routes carries the hash of the plan that it was judged on, and the controllers drop that copy if a drain comes first. `apply` then judges it again. Changes of keys carry none, or a thief's drains could hold up the removal of the stolen key.

**Test.** `TestAChangeThatWaitedForItsPredecessorIsJudged` and `TestADrainCannotComeBetweenTheJudgingAndTheCommit` in internal/cli/operate, and `TestGuardsAreAskedBeforeEachSending` in internal/cli/change.

**Cost.** A read of the plan, and for a change of routes of the network, before each sending. A drain that crosses a change delays it by a second.

**Tried and weighed.** I first landed the repeated guards alone, in the belief that the cluster could not close the last gap without taking `--force` away. An unsigned condition does, since a forced change just leaves it out. [admitting-changes.md](../admitting-changes.md) says what a liar can still do.
