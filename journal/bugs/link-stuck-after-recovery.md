# link-stuck-after-recovery

**Found by** the tester of the operator's tools (a model), on a real cluster.

**How it showed.** After a recovery a switch used boot 2 a second time. Its neighbour had seen higher counters under that number, and dropped its offers as old. A lit link stayed down.

**Cause.** The next boot is the saved one plus one, and the recovery had set that back.

**Fix.** No boot number is used twice: see [after-a-recovery.md](../after-a-recovery.md), which has the cost. The handshake needed no change, and the tester's script passes with
agents of the earlier release too. The tester had found that clearing the neighbour's counter is not enough, so I did not try that.

**Test.** `TestNoBootIsUsedTwiceAcrossARecovery` flaps a link in a boot that is then lost, and requires a new number and the link's return.
