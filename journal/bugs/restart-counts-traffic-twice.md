# An agent's restart billed traffic twice

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** An egress that had counted 400 packets on two paths served 300 after its restart. Prometheus took that for a new start, and came to 700.

**Cause.** The totals were only in memory, and a new agent began from the present flows' counts.

**Fix.** Each scrape's totals are saved before they are served. An agent with none leaves out what its flows had counted before it. See [the design](../counting-each-packet-once.md).

**Test.** `TestEachPacketIsCountedOnceThroughChangesAndRestarts`, and `lab/cases/answers/restart-counts-traffic-twice`.
