# host-flow-taken-for-filter

**Found by** a tester (a model), on real bridges.

**How it showed.** A firewall's table 1 held only `reg13=0,actions=drop`, which is for packets to its hosts. Everything passed, and neither `audit` nor `status` said `NO FILTER`. A flow that outputs to `LOCAL` or `NORMAL` hid it too.

**Cause.** Any flow with no output to a named port counted as a filter.

**Fix.** `rule.Filters` heeds `reg13`, and outputs that the view holds as text.

**Test.** `TestAWaypointThatLosesItsFilterPassesNothing` in lab/ovs.
