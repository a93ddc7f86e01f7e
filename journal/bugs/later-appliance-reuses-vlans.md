# later-appliance-reuses-vlans

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Three tenants with one prefix crossed a firewall's filter. An appliance with one port was then adopted there, and got them in the VLANs 1, 2 and 3.
The first tenant left, and the switch rebooted in order. The second then came to the appliance in VLAN 1.
An appliance that tracks connections by VLAN would apply one tenant's to another. The case shows the VLANs, with an appliance that has no state.

**Cause.** It is a hole in the fix of [appliance-vlan-passes-to-another](appliance-vlan-passes-to-another.md). `worker.reserveZones` in `agent/internal/bridge/worker.go` writes the count of zones only in a pass that gives one out while there is an appliance.
Zones from before the adoption become VLANs too. Until a new tenant comes, the database's count stays 0, and a boot begins at 1.

**Fix.** With an appliance, the count is also written when the last zone that was given is not the database's count. A boot with no tenant does not move it.

**Test.** `lab/cases/power/later-appliance-reuses-vlans`. Also `TestTheZonesFromBeforeAnApplianceAreCounted`.

**Cost.** None.
