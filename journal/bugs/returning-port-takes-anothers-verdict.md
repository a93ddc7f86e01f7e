# A port that returns to a former number meets another port's filter flows

**Found by** a tester (a model), at 30f01806. It is also at 77c65aec, in one run.

**How it showed.** The ingress filter lets `admin` use UDP port 23, and drops that for `host`. The two come back with each other's numbers and are shut, and their flows are added again.
They then come back with their first numbers. `host` is not shut, and 20 of 20 of its packets for port 23 arrive, by `admin`'s flow. No agent stopped. That was so in 2 of 2 runs.

**Control.** If they get new numbers the second time, none arrives, in one run.

**The promise that it breaks.** A port that comes back with another number "is shut until you add its flows again, or delete the old ones" (`filters.md`).

**Class.** packet. The case belongs in `ovs`.

**Cause.** By the code, `noteFilteredPort` lets a flow that is written again "still count for the port that it was first for", even if its actions are now another port's. `shapeOf` leaves out the actions, so `leftBehind` finds the like of each flow under the first number.

**Fix.** A flow that is written for a number's present port is marked as taken from its earlier ports. It opens none of them, and shuts one that comes back to that number.

**Test.** `lab/cases/ovs/returning-port-takes-anothers-verdict`, and `TestAnotherPortsFlowsOpenNoPort`.
