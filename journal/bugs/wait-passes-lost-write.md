# wait-passes-lost-write

**Found by** a model, which wrote tests for a [lead](../leads-after-source-routing.md).

**How it showed.** A write changed a service, and a recovery lost that write. `WaitInForce` returned no error, since the former definition was in force, and a lower revision is what a put that changes nothing leaves.

**Class.** wrong.

**Cause.** The lead's plain form was wrong: [AtLeast](at-least-passes-lost-version.md) already failed if the recovery came before a look, or between two. But it was checked only before a read.
A controller that has let a version go answers from a later one, and that may lie beyond a recovery. The answer was tagged stale, which the wait ignored.

**Fix.** Every read checks `AtLeast` again once it has its answer. The client may still not have heard of the recovery, so the wait takes no stale answer.

**The same tests found the reverse.** The wait raised its `AtLeast` to each version that it had seen. So it failed if a recovery kept the write and lost only those. It now names the write's version alone.

**Cost.** Without a quorum a wait goes on until its deadline, even for a service that is in force.

**Test.** `TestAWaitFailsIfItsWriteIsLostWhileItAsks` and `TestAWaitFailsOnlyIfARecoveryHasLostItsWrite` in `client`. Both fail without the fix.

**A relative.** `put --wait` and `apply --wait` held every row against the batch's last write. So a rival's change of an earlier or an unchanged row passed for the file's, if it came before that write.
They now also hold each row against its own write. `TestAWaitNoticesAWriteThatCameBeforeItsLast` in internal/cli/provision plays that.
