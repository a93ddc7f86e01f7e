# The new agent needs more flows, and under a tight limit stops all its switch's services

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Each table of a firewall's bridge was limited to 128 flows, of which 17bc9f12 used about 70 at most. Its agent was upgraded, and no packet passed any more. `cairnctl switch` did not name a full table,
but advised `cairn-agent move`. Only the agent's log said that flows were refused. The changelog asks for no room.

**Cause.** The fixed flows of table 5 grew from 56 to 140. Table 0 grew by one for each twin, and table 3 by one for a line with a VLAN that starts at a waypoint. The new tables 15 and 17 have 74 and 48.
The reconciler removes the old flows first, the new ones do not all fit, and with its base part lacking the switch no longer reports `Forwards`.

**Fix.** The flows for wrapped frames have a new table, so table 5 is smaller than it was, and a limit on it that sufficed still does. A switch whose fixed flows do not fit reports `table_full`.
No pipeline can fit every limit: the new tables need room too, and the changelog says how much.

**Test.** The case `ovs/upgrade-outgrows-flow-limit`, and `TestFixedFlowsThatDoNotFitAreReportedAsAFullTable` in agent/internal/bridge.

**Cost.** One more look-up for a line's frame with no IP packet, at a filter, before the cache has it.
