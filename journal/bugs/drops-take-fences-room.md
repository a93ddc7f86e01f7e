# After a reboot, the ledger's drops take the fence's room

**Found by** a tester (a model) of the ledger.

**How it showed.** 41 services with no port start at a bridge whose table 0 is at its limit. It reboots, and gets five flows of the operator's before its agent starts. The agent writes 41 drops and no fence. Its sound link is still down 30 s later, and there is no route to the switch.
It showed in 3 of 3 runs. Without the five flows the link returned, in one run. It is a regression: the link returned with 7abe3d43 in one run, and with 13b75d06 in two. With 7abe3d43 the bridge's own services stayed down too.

**The promise that it breaks.** Cairn's flows return after `ovs-vswitchd` restarts (P95). By reference/bridges.md a full table refuses new rules and gates, and no link goes down for it.

**Class.** Lost packets. The case belongs in `ovs`.

**Cause.** By the code, `ledgerChore` comes before `fenceChore`, so the drops take the room, and the fence's bundle is refused in every try. `driver.Send` sends no keep-alive with no fence, on any port. The controllers still want a first rule for each service, so nothing makes room.

**Fix.** Since 5689c668, `mendLedger` writes the missing fixed parts of the fence ahead of its drops, in its bundle and in its fallbacks. The link then returned in 5 of 5 runs. The drops can still take the room of the gates, so such a bridge [carries no service](../ledger.md#what-it-costs).

**Test.** `lab/cases/ovs/drops-take-fences-room`, and `TestTheLedgersDropsLeaveRoomForTheFence`.
