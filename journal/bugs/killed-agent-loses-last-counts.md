# A killed agent loses the counts of flows that a repair removed

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A service delivered 100 packets, was scraped, delivered 300 more, and moved to another firewall. Some seconds later, with no scrape between, the agent of its egress was killed and started. The egress then counted 100, so 300 looked lost. After an orderly stop it had them. The manual names only a bridge that dies as taking counts with it.

**Cause.** `Collector.NoteLast` books a last count in memory. The file is saved only at a scrape or an orderly stop.

No fix was tried. The loss is at most one scrape's interval. The file could be saved shortly after a last count, or the manual could say so.

**Fix.** A last count is saved within 2 s.

**Test.** `lab/cases/answers/killed-agent-loses-last-counts`.
