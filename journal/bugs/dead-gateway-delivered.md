# dead-gateway-delivered

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A static route named an address that the neighbour no longer had. Every packet was lost, `trace` said "delivered", and `audit` ended with 0.

**Cause.** The agent kept only that a route had a gateway, and the trace took any for the link's far end.

**Fix.** The agent reports each port's [gateways](../port-traits.md), and whether they answer. The trace follows one only if the next router has its address.

**Test.** The case `routers/dead-gateway-delivered`, and `TestAGatewayIsFollowedOnlyIfItIsTheNeighbour`.
