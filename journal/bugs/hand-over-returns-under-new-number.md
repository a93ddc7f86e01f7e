# hand-over-returns-under-new-number

**Found by** a tester (a model) who followed the manual, before any release.

**How it showed.** After `ovs-vsctl del-port to-cairn` the agent made the port again. The operator's flows to and from it no longer matched, and the services still counted as carrying.

**Cause.** Flows name a port by its number, and Open vSwitch chose a new one. So it did for the twin of a device that had never been in the operator's bridge.

**Fix.** Each asks for the number that its other end has in Cairn's bridge.

**Test.** `TestAPatchPortOfTheOperatorsReturnsUnderItsNumber`.
