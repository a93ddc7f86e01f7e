# killed-during-alarm

**Found by** reading the fix of [false-alarm-blinds-failover](false-alarm-blinds-failover.md), which brought it in. It probably explains one trial on a starved core, in which all agents were killed and a cut then lost every packet. That was not traced.

**How it shows.** An agent is killed or paused while a sound link's BFD session is down: for a second or two after a stall of over 40 ms, or after its gate opens. If that link fails before the agent is back, its traffic takes no bypass.
It is lost until the controllers move the services, and `trace` shows the bypass meanwhile. No packet loops or misses its firewall.

**Cause.** While the agent stood in for BFD, the port's bucket was always live, and a group has no timeout. No bucket can watch the carrier without BFD.

**Fix.** That bucket now always watches its port. The override is a flow with a hard timeout of 2 s, which the agent writes again every 0.8 s. It lies where a protection already looks for an exemption, so no rule changed.
It does just what the bucket did, and like the bucket it is not reported and asks for no sweep. Any flow that differs from it is reported.

An exemption's actions would have kept the token out of the flow. They push and pop a label, which [makes the bridge delete its cached flows](../failover-groups.md), so I did not try them.

**What is left.** A cut in the first seconds after the kill loses packets until the flow lapses. The bypass's own bucket can still be left always live. That matters only if the bypass's link is dead and the port then has another false alarm, and only for as long as that.

**Tests.** `lab/cases/ovs/killed-during-alarm`, and `TestAPortFailsOverThoughItsAgentWasKilledDuringAnAlarm` in agent/ovs, which fails without the fix. That test used to wait for the always-live bucket. It now puts back whatever group and flow
the agent had, and waits for the bypass. The lead (a model) read that change. The case was right in 5 runs of 5, and showed the bug in 2 of 2 before.

**It came back with Cairn's own bridge,** before any release, and the case showed it. There the agent's word was a plain output in the flow that chooses a link. Now that flow always asks BFD. A flow among the backups, with a hard timeout of 2 s, takes the
packets that find no live link. Nothing renews it: the reconciler writes it again when it has gone, as it would any flow, and meanwhile the packets take the backups. A full table may refuse it, and the switch still counts as forwarding.
