# On a LAN with a third agent, a dead agent's bridge loses its paths

**Found by** a tester (a model) of the fix of [third-agent-keeps-link-down](third-agent-keeps-link-down.md), at 77c65aec.

**How it showed.** The planned link w-e crosses a LAN and carries a service. A third bridge has a port on that LAN, with no link in the plan. The agent of e is killed. 6 s later w has no gate, and 0 of 20 packets arrive, in 2 of 2 runs.
With two planned links on one LAN, all 2,400 packets of 12 s were lost in the same way, in one run.

**Control.** With the third port not on its bridge, the gate stays and 20 of 20 arrive, in one run.

**The promise that it breaks.** A bridge whose agent is dead goes on forwarding, and loses its gate only if it misses four echoes (P92). The changelog says that a third agent on a LAN does not keep a planned link down.

**Class.** drop. The case belongs in `ovs`.

**Cause.** By the code, `session.frameSeen` in `agent/ovs/link.go` takes any agent's frame for the neighbour's, before the reporter chooses among them. So the third agent's frames clear `link.quiet`, and `send` asks for too few echoes.
They also set `far` and clear `shunned`. [third-agent-shuts-gate](third-agent-shuts-gate.md) has the same root.

**Fix** (another model). The driver reads from its own agent's keep-alives which nonce that listens to, and takes the source of that nonce for the neighbour. No other source's frame bears on the link's state. All still go to the agent.
That alone was not enough: once the dead agent's link was broken, the reporter paired with the third agent and shut the gate. It now keeps a stranger out for as long as the gate is open. A cable that has really moved ends the echoes, and so the gate.

**Cost.** The driver decodes each frame once more. A neighbour with a new address and a new nonce is heeded from its second keep-alive.
**Left.** A third agent of the sixth release names no link, so it can still take a dead neighbour's place.

**Tests.** `TestOnlyTheChosenAgentsFramesBearOnALink` and `TestAThirdAgentDoesNotTakeThePlaceOfOneWhoseBridgeStillEchoes`. The case was right 5 times of 5.
