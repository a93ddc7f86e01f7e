# links-counts-revoked-reservation

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/links-counts-revoked-reservation`.

**How it showed.** `links` showed 130M reserved of 100M after a dead ingress was revoked and its room sold again.

**Cause.** The census added up the rule that the revoked switch had last reported. The controllers count nothing for a chain that the plan forbids.

**Fix.** The census leaves out a path in breach that delivers nothing. One that still delivers is counted, as its packets are there.

**Tests.** `TestLinksCountsNothingOfARevokedIngress`.

**Cost.** None. The two ledgers are still two.
