# long-latency-slows-reviews

**Found by** a tester (a model), as a lead, and measured by the fixer of the sweep (a model) on three real bridges.

**How it showed.** On an idle cluster with `--latency 10s`, a service took 1.1, 13.2 and 4.2 s to move back onto a repaired link, where a review is due every 2.56 s. Its old
rules went 19.7, 11.9 and 7.1 s after that.

**Cause.** An idle cluster made a version every tenth of the promise, here a second, and a round makes up for at most 320 ms. The chores of the other ticks were skipped.

**Fix.** None of its own. The fix of [long-latency-no-linearizable](long-latency-no-linearizable.md) puts empty cuts at most 250 ms apart. With it, seven moves took 0.5 to 2.4 s,
and the old rules went 4.2 to 4.4 s later, which is the second sweep, as for any rule of that colour.

**Test.** `TestAnIdleClusterSkipsNoChore` in internal/controller/forwarding holds the two limits together. It fails if versions come a heartbeat apart, as they did.

**Cost.** None.
