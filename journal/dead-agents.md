# A bridge outlives its agent

**The problem.** Agents send the keep-alives, so neighbours shut their gates to a sound bridge whose agent had [died or paused](bugs/killed-agent-stops-traffic.md). They needed a sign of the bridge's own life, and the controllers needed to know of it.

| Sign | Verdict |
|---|---|
| BFD | The first plan, not built. Anyone on the cable can speak it, and so does a bridge that has restarted with no flows. One false alarm would shut the gate for good, or else a gate would need seconds of grace. |
| **An echo** | A flow beside the gate takes a frame with one token, and sends it back with the other. It shows that the same bridge still has its flows, and is held to the same four misses as keep-alives. It costs a flow for each link, and no frame while the far agent talks. |

**No new record.** The plan was a flag in the link-down report. But gates are flows, and in the view already: a link that is down still forwards if both ends have one. The price is that at a real cut the gate's removal is a second report, which may miss the link-down's block.

**The paused agent itself** would wake to find its deadlines passed. It now takes the time for which it sent nothing off them.

**What tests caught.**

- Lost carrier shut a gate only when the link's health changed, and it was already "broken".
- A dead agent's bridge keeps its gate to a neighbour that is revoked meanwhile. That was harmless while all others shut theirs. With echoes, the revoked switch could send any label through it. Removing its paths is not enough, since a bypass carries any label.
  So the controllers remove the gates to such a bridge, and the neighbours ignore its echoes until its agent speaks. Its traffic stops, as it did before.

**Result.** On real bridges at 200 packets a second, the middle switch's agent was paused for 1 s and for 5 s, and killed and started again. No packet was lost, in one run each. The pause of 1 s had cost 638 ms.

**Limits.** An echo opens no gate, so a link that fails while an agent is dead stays out until that is back. A request shows a token on an idle cable, as any packet of a service does.

## As built

These are the details and figures of the design as it stood at 47547c68.

### A dead agent

When keep-alives stop, an agent sends a frame with the link's token, which a flow of the far bridge sends back with the other token. While those echoes come, the link is reported down but its gates stay open.
So a bridge whose agent is dead or paused carries the paths that it has, and gets no new ones. The gate shuts after four missed echoes, when the carrier goes, or when the plan drops the link or the neighbour, and stays shut until that agent is back.
A path that a new policy forbids is stopped at the switches whose agents run. If it has none, `CairnPlanNotInForce` pages.
