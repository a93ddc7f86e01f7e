# recovery-backdates-down

**Found by** a model, as a tester who wrote none of the code, on the real programs. **Area:** answers.

**How it showed.** A cluster was recovered with no loss, after 25 s with no quorum. `--at` then showed every service as down for the whole outage, in which all had carried.

**Cause.** A recovery's version bears the time of the last one that it keeps, and has no switch back yet. So it passed for the newest throughout the outage.

**Fix** (another model). A walk dates such a version by the next one, which the new controllers make at once. `--at`, `why` and `service history` all go by that. With no next version in the archive, it is not shown. The header is unchanged, so a read by its number still gives the earlier time.

**Tests.** `lab/cases/answers/recovery-backdates-down`; `TestARecoveryIsNotDatedBackToTheStartOfTheOutage`.
