# new-vlan-loses-its-room

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/new-vlan-loses-its-room`.

**How it showed.** A working line that got another VLAN lost its room to a later order, for good.

**Cause.** Other ends take another number, which was the rank. The old rules went at once, and the reservation with them.

**Fix.** The record of [a right to room](../a-right-to-room.md) moves to the new number. A service that has a granted rate and no rules is `Returning`, and is placed before all others. The model test then found that it was still refused while a repair overbooked its link, so on its former links it need not fit beside those that overbook.

**Tests.** `TestARewriteCostsAServiceNeitherItsRoomNorItsPlace` and `TestRoomIsHeldByThoseThatAPlainModelNames`.

**Cost.** It takes rules 5. Until an upgrade is finalized the bug stays.
