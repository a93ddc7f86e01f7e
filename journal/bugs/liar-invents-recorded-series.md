# A liar served the names of recorded series

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** One controller served `cairn:few_fresh` and `cairn:many_stale`, and the pages for a lost quorum fired.

**Cause.** The rules chose those series by name alone.

**Fix.** Every scraped series has a job, so recorded ones are read with `{job=""}`.

**Test.** `deploy/alerts_test.yml`, and `lab/cases/routers/liar-invents-recorded-series`.
