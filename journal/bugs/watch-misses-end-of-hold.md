# watch-misses-end-of-hold

**Found by** the tester of the transport (a model), with a watcher that keeps a table of links from their differences.

**How it showed.** In 1,767 of 28,551 differences, the state before was not the one that the watcher held. Those that I read all had an `unsteady_until` that had passed.

**Cause.** A hold ends by time alone, and differences were sought only where a record, a drain or the plan had changed.

**Fix.** They are also sought at the ports whose holds end between the two versions. The same run then had no such gap in 42,742 differences.

**Cost.** The list of holds is derived with a view's links, so a comparison with a freshly loaded view now derives those. I did not time it.

**Test.** `TestTheEndOfAHoldIsADifference` in internal/state/view.
