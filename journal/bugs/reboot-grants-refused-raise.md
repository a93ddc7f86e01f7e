# reboot-grants-refused-raise

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/reboot-grants-refused-raise`.

**How it showed.** A service whose raise to 90M had been refused came back from its ingress's boot with 90M, overbooked, and was then stopped for good.

**Cause.** Only the ingress rule held the granted rate.

**Fix.** The view keeps it, in [a right to room](../a-right-to-room.md), with the hops of the first leg. The room is also kept while a waypoint boots, or every switch of the path.

**Tests.** `TestABootGrantsNoRaiseAndTakesNoRoom` and `TestFinalizingKeepsWhatWasGrantedAndRepairsGoOnBefore`.

**Cost.** It takes rules 5. Until an upgrade is finalized such a service asks for its whole bandwidth, overbooks nothing, and waits.
