# An agent's restart opens a shut port to another port's filter flows

**Found by** a tester (a model) of the fix of [shared-number-hides-filtered-port](shared-number-hides-filtered-port.md), at 30f01806.

**How it showed.** The ingress filter lets `admin` use UDP port 23, and drops that for `host`. `admin` is deleted, and `host` comes back with its number, so it is shut. It gets one new flow, for port 25, and stays shut.
The agent then restarts, and 20 of 20 of `host`'s packets for port 23 arrive, by `admin`'s flow. That was so in 2 of 2 runs.

**Control.** With no restart none arrives, in one run. Nor does any at 77c65aec with the restart, in one run, so the bug is new.

**The promise that it breaks.** A port that comes back with another number "is shut until you add its flows again, or delete the old ones" (`filters.md`).

**Class.** packet. The case belongs in `ovs`.

**Cause.** By the code, `readNameplates` gives each of a number's names all of its flows. `host` has a plate there for its one new flow, so it gets `admin`'s too. `shapeOf` leaves out the actions, so `leftBehind` takes `admin`'s pass for the like of `host`'s drop.

**Fix.** The agent notes whether each flow is the port's own. One that it finds at its start, under a number with several names, is nobody's. It still shuts a port that leaves it behind, and opens none. A port that was shut at such a number stays so.

**Cost.** Such a port opens only once all of that number's flows have been written again or deleted, while the agent runs.

**Test.** `lab/cases/ovs/restart-opens-shut-port`, and `TestAnotherPortsFlowsOpenNoPort`.
