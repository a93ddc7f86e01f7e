# A restart at a full table stops most of the services that had room

**Found by** a tester (a model) of the ledger.

**How it showed.** 20 services with a first port fill a bridge's table 0. Three more are added, and find no room. Then `ovs-vswitchd` restarts. A minute later only 3 services deliver packets, though the table has 37 flows of 51.
It showed in 4 of 4 runs, three of which waited for 30 s. With no services added, all 20 returned, in one run. It is a regression: 23 delivered with 7abe3d43 in 4 of 4 runs, and 20 with 13b75d06 in 2 of 2.

**The promise that it breaks.** Cairn's flows return after `ovs-vswitchd` restarts, and a full table is tried again each second (P95).

**Class.** Lost packets. The case belongs in `ovs`.

**Cause.** This is read from the code and the counts. The ledger restores the admissions at once, and 23 sentries take their room before any first rule: 11 + 23 + 3 = 37 flows. With 7abe3d43 the table has 11 + 23 = 34, so the rules got the room and the relief stood for the sentries. Why that differs was not traced.
The 20 missing rules then come in one decision, with room for 14. `carryOut` has no fallback that adds some of them, and sentries never give way to the relief.

That second half is older. With 7abe3d43, 41 services with no port, and a table that was five flows short after a reboot, none carried.

**Fix.** A refused bundle is tried once more, in the room of sentries: one goes for each flow that it sets in table 0, and the relief goes on duty. All of that is one bundle, so no tenant is ever unguarded, and a second refusal changes nothing. The sentries return when all fit. The fence, the gates and the ledger's drops get room in the same way. All 23 services then carried in 5 of 5 runs, and none in one run without the fix.

Two other ways were dropped on paper. Adding a part of the decision would bring back only 17 services, and splits first rules that must come together. Writing the sentries last would leave tenants unguarded until a quorum is heard.

**Cost.** Any flow of Cairn's that lacks room can now put the relief on duty, where only a sentry could. Meanwhile a miss in table 0 drops, and so does a packet of a port that has no door yet. The agent logs the sentries' refusal each second. A bundle that is refused twice holds its fallbacks up for one more exchange.

A decision's new rules still came all or none if the sentries' room was not enough, which was [mended later](shared-prefix-restart-stops-all.md).

**Test.** `lab/cases/ovs/restart-at-full-table-stops-all`, and `TestSentriesGiveTheirRoomToRules`.

The fix would have given room to three cases that need a table with none: `wider-prefix-returns-at-full-table`, `wider-prefix-takes-last-room` and `changed-service-loses-its-zone`. They now use `cram`, which leaves no sentry to give way. The lead (a model) read that change.
