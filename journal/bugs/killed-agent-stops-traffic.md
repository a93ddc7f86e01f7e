# killed-agent-stops-traffic

**Open. Found by** a tester of the released programs (a model), on real bridges.

**How it showed.** The agent of a service's last switch was killed. Its bridge and cables were sound, and no packet arrived until it was restarted. A pause of 1 s lost traffic for 638 ms.

**Cause.** Agents send the keep-alives, so a neighbour cannot tell a dead agent from a dead link. After four missed ones it shuts its gate and reports the link down, and the rounds then move or drop the path.

**What would fix it.** Gates now [go by a token](../link-tokens.md), so it would be safe to leave one open. What is missing is a sign of the bridge's own life, such as its BFD, and a state in the view for a link that
carries its present paths and gets no new ones.

**Test.** `TestABridgeWhoseAgentIsKilledStillGetsItsTrafficThrough` in internal/switches/reporter. It counts the neighbours' gates.
