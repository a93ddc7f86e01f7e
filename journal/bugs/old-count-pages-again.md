# A failed scrape made an old count look new

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** Three alerts fired again 5, 10 and 60 minutes after one failed scrape.

**Cause.** They found a counter's first count by its absence at one instant in the past.

**Fix.** If that scrape had failed, a count that equals the last one before it is no news. To compare with the last count always was simpler, but would miss the same count after a restart.

**Test.** `deploy/alerts_test.yml`, and `lab/cases/routers/old-count-pages-again`.
