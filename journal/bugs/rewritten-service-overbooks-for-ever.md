# rewritten-service-overbooks-for-ever

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/rewritten-service-overbooks-for-ever`.

**How it showed.** A repaired service that was lowered by 1 kbit/s every 15 s overbooked its link without end.

**Cause.** Its 30 s ran from the date of its newest rule.

**Fix.** Its ingress rule says that it overbooks, and the view keeps the time at which it first did. See [a right to room](../a-right-to-room.md).

**Tests.** `TestNoRewriteOrRerouteChangesWhoCameLastOrWhen`.

**Cost.** One more write of the ingress rule once it fits again. It takes rules 5.
