# wider-prefix-returns-at-full-table

**Found by** a model tester of the agents and bridges.

**How it showed.** Two services started at one port: wide for 10.0.0.0/8, under no policy, and pay for 10.2.0.0/24, through the firewall. Wide's link was drained, so the first switch dropped all those packets. Its table was full when pay was added. After the drain ended, 20 of 20 packets for pay left by wide's last port and met no firewall. They were sent 8 s later, with a quorum. `audit` reported the leak.
It showed in 3 of 3 runs. With room in the table, none did in 2 of 2 controls.

**Promise.** Where a tenant's first rule is absent at a full table, "no wider prefix's rule returns before a narrower one's" (`docs/reference/paths.md`). A new service drops until its path is ready (P111), no packet misses its firewall (P108), and a packet leaves by its own service's port or not at all (P129).

**Class.** packet.

**Cause.** `work.shutNarrower` in `internal/controller/forwarding/bars.go` puts the narrower service's drop in the change that opens the wider rule, and relies on the bundle being whole. The bridge refuses it. The fallback of `session.carryOut` in `agent/ovs/decision.go` then leaves out the drop, which needs room, and keeps the wider rule, which replaces a flow.
Nothing shuts a wider rule for as long as a narrower service lacks its own, so by the same reading one that never stopped carrying leaks too.

**Fix.** When a first rule finds no room, the agent turns each wider one of that circuit into a drop, which needs none, and opens none. So a narrower service that is added at a full table stops the wider ones until there is room.

**Test.** The case `ovs/wider-prefix-returns-at-full-table`, and `TestAWiderRuleDropsWhileANarrowerOneHasNoRoom`.
