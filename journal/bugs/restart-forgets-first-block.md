# restart-forgets-first-block

**Found by** a tester (a model), on replicas. [Voiding an order](../voiding-an-order.md) had admitted a part of it.

**How it showed.** An order accepted a loss, and the old controllers saved a version after that loss and before the new epoch's first block. That makes the order void. But the new cluster stayed fresh, and said nothing, if the proof came

- after its controllers had restarted;
- only to a member that had missed the first block;
- only to a member that halted for a moment, before it had reached its peers.

A version from after the first block is lost by design, and that too went without a word.

**Cause.** The first block's time was kept only in memory, and a controller that could not judge a proof dropped it.

**Fix.** The first header is stored with the controller's memory. A controller that is shown a late version, and does not halt for it, shows it to its peers for 3 s, logs an error and counts it. `CairnVersionsLost` pages on that.
It does so only for a version that is earlier than any before, so a returned site cannot keep it busy.

**What is left.** A witness shows only its newest certificate. If the old quorum saved both before and after the first block, the cluster may page and not halt. With no witness in reach it does neither.

**Tests.** Four in `internal/replica/void_test.go`, each seen to fail, and one of the alert.
