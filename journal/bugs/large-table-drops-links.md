# large-table-drops-links

**Found by** the tester of Open vSwitch (a model).

**How it showed.** Listing 400,000 flows took a bridge's links down, three times out of three.

**Cause.** The agent read, encoded and compared the whole table in one turn, and keep-alives move only in turns. In the driver, frames shared a connection and a lock with the flow monitor.

**Fix.** The table is read and sorted on a goroutine of its own. The machine takes it in, sweeps it and searches it for unreported flows 2,048 at a time, and a change that is told meanwhile outranks it. Frames overtake a backlog of flow changes. The driver has a connection for frames and ports alone, and its copy of the flows is not under the session's lock.

**Test.** `TestKeepAlivesGoOnThroughSlowWork` in agent; `TestNoFlushTakesInAWholeLargeTable` and `TestChangesThatAreToldDuringAListingOutrankIt` in internal/switches/reporter; `TestPortsDoNotWaitBehindFlows` in agent/ovs, which fails when the ports share the flow monitor's connection.

**Cost.** `Driver.Flows` now runs beside the driver's other calls. The table is a slice with an index, which by count is about 24 bytes more for each flow.

A listing by the bridge itself is another matter: see [listing-stalls-bridge](listing-stalls-bridge.md).

**Wrong turns.** Pulling the driver's iterator a part at a time inside turns looked simpler, but deadlocks on a driver that holds its lock while it yields. The listing was not the only long step: the survey sorted every unreported flow in one turn too.
