# One of a diverse pair is stopped just after its path has healed

**Found by** the lab's judge, written by a model, on 1 or 2 of 100 random networks.

**How it shows.** One of a pair is down, and the other needs its ways. So it is told to give its path up. Its link comes back before its switches take that step, and the step stops a path that works.

**Class.** lost packets.

**Cause.** Three promises meet: the two never share a risk, one carries if it has a route, and no change stops a working path. The broken path must be stopped at one of its ends before its ways are taken. Neither end can know that a link in the middle has just returned.

**Open, and rarer.** A broken path is now given up only if neither has a route beside the other's. Before, the cheapest two routes were taken whatever they crossed. The service is laid again once the link's return is reported.

| Thought through | Why not |
|---|---|
| Lay the new path first, and stop the old one last | The same step is on its way for as long, only later. |
| Wait 1.2 s before the step | A sure loss of 1.2 s, against a rare one of three commits. |
| Stop the path at the broken link, if that is still down | Exact, but a transit switch would need a rule for one service, and a flow that overlaps the one for all. |
| Shut the broken link first, as is now done next to a revoked switch | That step can also come after the link's return, and it would then stop every service on the link. An agent that took it only while the link is down would be exact, but steps would need conditions, and all paths would wait for the link's release. |

**Tests.** `TestOneOfAPairThatHealsWhileItMakesRoomKeepsItsPath`, which is expected to fail, and `TestNeitherOfABrokenPairIsStoppedWhileThereAreOtherWays`.
