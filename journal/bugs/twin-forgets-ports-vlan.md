# A twin put a customer into the operator's LAN

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** An access port of VLAN 7 was adopted with `--shared 0`, and its frames were flooded to the untagged office.

**Cause.** The twin was a bare row of the table Port, which is a trunk of all VLANs.

**Fix.** A twin is made with its port's VLAN columns, `other_config` and `protected`: [the list of settings](../carrying-settings.md). Twins that exist already are left as they are.

**Test.** `lab/cases/leaks/twin-forgets-ports-vlan`, and `TestATwinSwitchesAsItsPortDid`.

**Cost.** None.
