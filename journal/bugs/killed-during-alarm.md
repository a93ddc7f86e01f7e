# killed-during-alarm

**Found by** reading the fix of [false-alarm-blinds-failover](false-alarm-blinds-failover.md), which brought it in. It probably explains one trial on a starved core, in which all agents were killed and a cut then lost every packet. That was not traced.

**How it shows.** An agent is killed or paused while a sound link's BFD session is down: for a second or two after a stall of over 40 ms, or after its gate opens. If that link fails before the agent is back, its traffic takes no bypass.
It is lost until the controllers move the services, and `trace` shows the bypass meanwhile. No packet loops or misses its firewall.

**Cause.** While the agent stands in for BFD, the port's bucket is always live, and a group has no timeout. No bucket can watch the carrier without BFD.

**Why it stays.** It takes a stall, a kill and a cut, where the bug that it replaced took a stall and a cut. A flow with a hard timeout could hold the override in place of the bucket. That was not built.

**Test.** `TestAPortFailsOverThoughItsAgentWasKilledDuringAnAlarm` in agent/ovs shows it.
