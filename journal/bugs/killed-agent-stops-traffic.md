# killed-agent-stops-traffic

**Found by** a tester of the released programs (a model), on real bridges.

**How it showed.** The agent of a service's last switch was killed. Its bridge and cables were sound, and no packet arrived until it was restarted. A pause of 1 s lost traffic for 638 ms.

**Cause.** Agents send the keep-alives, so a neighbour cannot tell a dead agent from a dead link. After four missed ones it shuts its gate and reports the link down, and the rounds then move or drop the path.

**Fix.** The bridge [echoes the link's tokens](../dead-agents.md), which keeps the gates open.

**Tests.** `TestABridgeWhoseAgentIsKilledStillGetsItsTrafficThrough` and `TestAnAgentThatWasPausedShutsNoGate` in internal/switches/reporter, and `TestTrafficOutlivesTheLastSwitchsAgent` in lab/ovs.
