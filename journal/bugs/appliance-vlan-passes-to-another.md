# appliance-vlan-passes-to-another

**Found by** a tester (a model), with packets, before any release.

**How it showed.** Three tenants crossed an appliance in the VLANs 1, 2 and 3. The first left, and the switch rebooted. The second tenant then came to the appliance in VLAN 1.
An appliance that tracks connections by VLAN would have applied one tenant's to another. The case shows the VLANs, with an appliance that has no state.

**Cause.** The tickets are in the state file, which does not outlast a boot, so the numbers began again at 1. The agent flushes a zone of the datapath before it gives it out, and cannot flush an appliance.

**Fix.** The database's record keeps a count that runs 17 to 32 ahead of the last zone, and a run with no state goes on from there. It is written once for 16 new tenants, beside the flows and not before them, so a database that is away holds up no rule.

| Rejected | Why |
|---|---|
| A VLAN from a hash of the tenant | Two of 100 tenants would often collide, and could swap. A VLAN that is given up would not rest. |
| All the tickets in the database | Up to 4,094 entries would be rewritten for each new tenant. |

**When the count comes round.** After 4,094 numbers it could come to a VLAN that had just been given up, or that was in use before a reboot. Now such a VLAN misses one turn. The database keeps the set of those, of up to 512 bytes, with the count.

**What is left.** If no other VLAN is free, one that rests is given out. The count's write is synced, but comes beside the flows, so a power cut just after more than 16 new tenants can lose it. Connections through the appliance do not outlast a reboot of the switch.

**Tests.** `lab/cases/ovs/appliance-vlan-passes-to-another`, and `TestNoTenantGetsTheVLANThatAnotherHasJustHad` in internal/switches/pipeline.
