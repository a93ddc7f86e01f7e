# A restart at a full table stops every service that carried, if tenants share a prefix

**Found by** a tester (a model) of the fix of [restart-at-full-table-stops-all](restart-at-full-table-stops-all.md), at 77c65aec.

**How it showed.** Eight tenants have one prefix on eight ports, and their services fill table 0. Six more are added, and find no room. Then `ovs-vswitchd` restarts. Half a minute later none of the eight delivers a packet.
The six newcomers carry in their place, and the table has 18 flows of 20. The status and the table were so in 2 of 2 runs, and one of them sent packets to tell which six carried.
It is a regression: with 13b75d06 all eight returned, in 2 of 2 runs.
In one run with 14 prefixes on one port, a replug of that port with the agent dead did the same: the eight that had carried were down, with room for six.

**Control.** With no services added, all eight return, in one run. With only two added, all ten carried, in 2 of 2 runs.

**The promise that it breaks.** Cairn's flows return after `ovs-vswitchd` restarts, and a full table is tried again each second (P95).

**Class.** Lost packets. The case belongs in `ovs`.

**Cause.** Tenants with one prefix and VLAN share one sentry, so giving way frees little. The first fix admits that "a decision's new rules still come all or none", but the known issues do not list that.
Likely the newcomers' drops come in a decision of their own and take the room first. That was not traced.
