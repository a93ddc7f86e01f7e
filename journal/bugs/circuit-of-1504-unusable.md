# circuit-of-1504-unusable

**Found by** reading the upgrade steps.

**How it shows.** A circuit passes the 1,504 bytes that the last release asked for, and no more. With an `mtu_request` of 1,504 or more its link gets no gate, and with less it loses every full-size packet.

**Cause.** The agent took any request for 1,504 to be that release's, and raised it. The padded probes were then lost.

**The first fix.** `external_ids:cairn-keep-mtu=true` marks the request as the operator's. Such a circuit still carried no service after an upgrade until it was marked or widened. Falling back unasked would have bypasses over it lose full-size packets, with their services shown as protected.

**Fix.** While a link of 1,508 lacks its proof, every second probe has 1,504 bytes. Three of those with no full one open the gate, and give the port a trait. The controllers lay no bypass over such a link, so no service is shown as protected by it.
To lower `mtu_request` was dropped on paper: the agent would never see the circuit widened.

**Cost.** Such a link gets a large probe with every keep-alive. Both ends need the new agent.

**Test.** `TestACircuitWithRoomForOneLabelGetsAGateAndIsKnownForTight` and `TestTheMTUOfAnEarlierReleaseIsRaisedAndTheOperatorsIsNot` in agent/ovs, `TestALinkWithRoomForOneLabelHasABypassAndIsInNone`, and `lab/cases/ovs/circuit-of-1504-unusable`.

**A limit, with the path in the packet.** The header of the shortest leg takes 24 bytes, so no circuit of 1,504 can pass a full-size packet. A link [either has room for the longest headers or carries nothing](../pipeline-contract.md), which takes an MTU of 1,678.
`service status` says so, and names the link. The case keeps its trigger. It now demands that such a link carry no packet, small ones included, and full-size ones once it is widened. The three Go tests above went with the labels.
