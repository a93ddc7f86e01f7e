# After a reboot, a tenant falls to the operator's flows

**Found by** the model that built the [sentries](../sentries.md), as what they leave.

**How it shows.** Until the agent hears a quorum, a default route in table 0 takes the tenant's packets.

**Cause.** Only the agent's memory has the bars from which sentries are made.

**Open.** No fix has been tried. To try: keep the prefixes of all first rules in the bridge's database, and write their drops when the agent connects. Nothing of Cairn's can cover the time before that.

**Test.** `lab/cases/ovs/rebooted-tenant-falls-to-table-0`.
