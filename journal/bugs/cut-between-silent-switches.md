# cut-between-silent-switches

**Superseded** for switches that have a neighbour which is heard: see [silent-cut-not-relayed](silent-cut-not-relayed.md).

**Found by** the tester of the plan and the operator's tools (a model).

**How it showed.** In a quiet network a cut link between two silent switches was still routed over, unmarked, after 165 s.

**Cause.** The roll is called only when a report commits, and quiet switches reported once a minute. So the 150 s could be 210.

**Fix.** The first 64 switches report every 10 s, and the limit is 90 s. A mark comes within 105 s. See [silence.md](../silence.md#pacemakers).

**Test.** `TestASilentSwitchIsAbsentSoonAfterTheLimit` in internal/state/view; `TestCheckerAgreesOnThePacedRollCall` in lab/check.

**Cost.** About six more reports a second, whatever the network's size. Until the mark, the route is still wrong: nobody who could report the cut is heard. With all of the first 64 dead, it can be a minute later.

**Wrong turns.** Calling the roll by block time would mark switches during an outage of the management network, in which blocks go on.
