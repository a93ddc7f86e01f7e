# Two liars lowered the number of controllers that the alerts count

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** They served `up` on every other scrape, so that Prometheus marked it stale on the next. Their word then sufficed for a page.

**Cause.** Nine rules each counted the instances that had `up` at that instant.

**Fix.** One recorded series counts those that had it in the last 15 minutes. The cost: a replaced controller counts for that long too, so after three or more are replaced a page needs one or two more voices.

**Test.** `deploy/alerts_test.yml`, and `lab/cases/routers/two-liars-hide-up`.
