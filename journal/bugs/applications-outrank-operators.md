# applications-outrank-operators

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/applications-outrank-operators`.

**How it showed.** In half of all clusters an application's later service got the room that an operators' service waited for.

**Cause.** Rank was the service's number, and numbers start at a place that the cluster's id picks, and wrap. Seeded clusters count from 1, so no test saw it.

**Fix.** Rank is the number's distance from the cluster's start (`plan.Head.Order`). From rules 5 on it is stored, with the ring's laps, in [a right to room](../a-right-to-room.md). The forecast sorts by the same order.

**Tests.** `TestTheOperatorsComeFirstInEveryCluster`, which founds clusters until it has one of each half.

**Cost.** None.
