# A restart at a full table stops every service that carried, if tenants share a prefix

**Found by** a tester (a model) of the fix of [restart-at-full-table-stops-all](restart-at-full-table-stops-all.md), at 77c65aec.

**How it showed.** Eight tenants have one prefix on eight ports, and their services fill table 0. Six more are added, and find no room. Then `ovs-vswitchd` restarts. Half a minute later none of the eight delivers a packet.
The six newcomers carry in their place, and the table has 18 flows of 20. It is a race, and showed in 6 of 8 runs.
It is no regression: 13b75d06 did the same in 2 of 6 runs.
In one run with 14 prefixes on one port, a replug of that port with the agent dead did the same: the eight that had carried were down, with room for six.

**Control.** With no services added, all eight return, in one run. With only two added, all ten carried, in 2 of 2 runs.

**The promise that it breaks.** Cairn's flows return after `ovs-vswitchd` restarts, and a full table is tried again each second (P95).

**Class.** Lost packets. The case belongs in `ovs`.

**Cause.** Tenants with one prefix and VLAN share one sentry, so giving way frees little. The first fix admits that "a decision's new rules still come all or none", but the known issues do not list that.
Likely the newcomers' drops come in a decision of their own and take the room first. That was not traced.

**Fix.** The driver remembers which tenants' first rules the bridge has had, across a restart of the daemon. A decision that brings a new first rule gets a drop added for each of those that is missing and still has its admission. If the bridge refuses that, it gets as many of the drops as fit, the narrowest first, and the controllers then open them. A rule that the controllers bring back open counts as one of those, which covers a new agent.
On the same busy cores, the case then passed in 8 of 8 runs, against 2 of 8 without.

To add any part of a refused decision was dropped on paper. A long queue of new services would then take the room of lost label rules, which they do not get while they come all or none.

**What is left.** If the agent restarts too, it does not know which rules stood, so newcomers that fit may get their room.

**Test.** `lab/cases/ovs/shared-prefix-restart-stops-all`, and `TestLostRulesGoBeforeNewOnesAtAFullTable`.
