# A scrape as the agent starts has a service billed twice

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** An ingress had counted 410 packets, 310 of them by its present flows. Its agent was restarted in order, and a scrape came as it started. That scrape had no series, and the next had 310, which Prometheus adds to the 410. With no scrape until the agent had connected, the count stayed.

**Cause.** `serveMetrics` serves before the first pass has given the ledger its rules. `ledger.prune` then finds no rule for any series, and `Ended` is zero or old. It drops the totals and the taps, and the scrape saves that. The flows then get new taps, and their whole counts are booked anew.
By reading, a scrape does the same for as long as an agent with no state file waits for its rules.

No fix was tried. A scrape could fail until the first pass is done, and a loaded series could count as ended at the start.

**Fix.** A series from the file counts as having just lost its rules, so it is kept for five minutes: `TestAScrapeBeforeTheRulesAreKnownLosesNoTotal`.

**Test.** `lab/cases/answers/early-scrape-counts-twice`.
