# false-alarm-blinds-failover

**Found by** stopping one `ovs-vswitchd` of a ring of five for 60 ms, with no quorum, to provoke a false alarm of BFD.

**How it shows.** In two ways. The figures are the time lost in each trial, at 200 packets a second on three cores.

| After the stall | Before | Now |
|---|---|---|
| The link is cut silently 200 ms later | 770, 755 ms | 60, 55 ms |
| Nothing more happens, but the ring is already cut elsewhere | 890, 1,630, 950 ms | 35, 25, 30 ms |

The second is the worse: one cut breaks every other bypass of a ring, so protection then lost traffic on a sound path.

**Cause.** A session that is down sends one packet a second. Until it was back, the group kept off a working link, and nothing but the keep-alives could show a real cut.

**Fix.** While a port has a gate and no session, the agent asks the far bridge for echoes at BFD's pace. While they come, the port's buckets count as live. This replaces the guess that the later of two alarms is the true one.
These changes of a group ask for no sweep of the cache, since a long sweep would raise the next alarm. An agent that stops hands the groups back to BFD.

**What is left.** Packets that are sent into a broken bypass while the far bridge stalls are lost. A bridge with no agent behaves as before. The fix brought a rarer bug, [killed-during-alarm](killed-during-alarm.md).

**Test.** `TestWhileBFDIsDownTrafficTakesTheWayThatEchoes` in agent/ovs. Its first step is what `TestAFalseAlarmOnTheBypassDoesNotHideALaterCut` checked.
