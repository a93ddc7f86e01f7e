# gateway-is-not-the-neighbour

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** The link to a firewall crossed a LAN, and a route's gateway was a third router there. Every packet missed the firewall, and `audit` ended with 0.

**Cause.** That of [dead-gateway-delivered](dead-gateway-delivered.md).

**Fix.** The same. The trace also compares the gateway's MAC address with the neighbour's, for a static entry or a shared address.

**Test.** The case `routers/gateway-is-not-the-neighbour`, and `TestAGatewayThatStandsForAnotherStationIsNotFollowed`.
