# A restart at a full table stops most of the services that had room

**Found by** a tester (a model) of the ledger.

**How it showed.** 20 services with a first port fill a bridge's table 0. Three more are added, and find no room. Then `ovs-vswitchd` restarts. A minute later only 3 services deliver packets, though the table has 37 flows of 51.
It showed in 4 of 4 runs, three of which waited for 30 s. With no services added, all 20 returned, in one run. It is a regression: 23 delivered with 7abe3d43 in 4 of 4 runs, and 20 with 13b75d06 in 2 of 2.

**The promise that it breaks.** Cairn's flows return after `ovs-vswitchd` restarts, and a full table is tried again each second (P95).

**Class.** Lost packets. The case belongs in `ovs`.

**Cause.** This is read from the code and the counts. The ledger restores the admissions at once, and 23 sentries take their room before any first rule: 11 + 23 + 3 = 37 flows. With 7abe3d43 the table has 11 + 23 = 34, so the rules got the room and the relief stood for the sentries. Why that differs was not traced.
The 20 missing rules then come in one decision, with room for 14. `carryOut` has no fallback that adds some of them, and sentries never give way to the relief.

That second half is older. With 7abe3d43, 41 services with no port, and a table that was five flows short after a reboot, none carried.

**Test.** `lab/cases/ovs/restart-at-full-table-stops-all`.
