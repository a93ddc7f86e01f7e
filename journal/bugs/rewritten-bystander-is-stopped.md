# rewritten-bystander-is-stopped

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/rewritten-bystander-is-stopped`.

**How it showed.** A service that had long had its link was stopped for another's repair, since its owner had lowered it meanwhile.

**Cause.** The date of a service's newest rule stood for when it came to the link.

**Fix.** The view keeps when it was admitted, when it last moved, and the path before. See [a right to room](../a-right-to-room.md).

**Tests.** `TestNoRewriteOrRerouteChangesWhoCameLastOrWhen`, `TestALoweredCapacityStopsTheLastToComeThoughAnotherWasRewritten` and `TestAServiceWhoseLinkIsUnwiredComesLast`.

**Cost.** It takes rules 5. Until an upgrade is finalized the bug stays.
