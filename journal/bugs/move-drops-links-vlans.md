# A moved link carried every VLAN

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A trunk for VLAN 10 carried VLAN 20 too after the move.

**Cause.** That of [twin-forgets-ports-vlan](twin-forgets-ports-vlan.md).

**Fix.** The same.

**Test.** `lab/cases/leaks/move-drops-links-vlans`, and `TestATwinSwitchesAsItsPortDid`.

**Cost.** None.
