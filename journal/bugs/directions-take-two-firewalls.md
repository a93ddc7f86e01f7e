# directions-take-two-firewalls

**Found by** a tester (a model), with packets, before any release of this pipeline.

**How it showed.** Two firewalls lay on two ways of one cost, each with the manual's stateful filter. A service crossed one, and its reverse the other. No answer ever arrived, and both services were `protected`.

**Cause.** Among equal routes each switch takes its lowest-numbered link, so the choice depends on the end from which it is made. Nothing tied a service's waypoint to that of its reverse, though the two share a zone.

**Fix.** The services between two ends [take the same waypoints](../both-directions.md). A rule for ties that is the same both ways would not have been enough, since the two can also part after a repair.

**Test.** `lab/cases/ovs/directions-take-two-firewalls`.
