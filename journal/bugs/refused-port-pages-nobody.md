# refused-port-pages-nobody

**Found by** a tester (a model) who was told of it by the author of the alarms.

**How it showed.** A tenant's port whose own flows the bridge refused was reported dark. Its services counted as `port_down`, which pages nobody.

**Cause.** The agent had one condition for a port that passes nothing.

**Fix.** It also reports `TableFull` with that port, and a status blames that before a dark port.

**Test.** `TestAPortWhoseFlowsTheBridgeRefusesIsAFaultOfTheNetwork` in lab/ovs/sold.
