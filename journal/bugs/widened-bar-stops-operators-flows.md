# widened-bar-stops-operators-flows

**Found by** a model tester of the fixes for bridges and routers.

**How it showed.** An application with a grant for private addresses put four services with no first port at w, each for a /24. The host of an operators' service there lost all IPv4 traffic that the operator's own flows had carried: 0 of 20 packets for 198.51.100.7 left by the uplink, in 4 of 4 runs. `audit` exited with 0, and `trace` with no `--vlan` said only "delivered". The control, with three services, passed, and so did 13b75d06.

**Promise.** A tenant's packet that none of its services is for may be taken by the operator's flows in table 0. An application acts only within its grant. The manual says that shortened prefixes keep packets only from services with no first port.

**Class.** drop. The area is ovs. It is new in acf55edd.

**Cause.** `holder.bars` gives each other owner's circuit bars for the `widened` prefixes, here 0.0.0.0/1 and 128.0.0.0/1. They were meant for first rules with no port. The agent cannot tell them from a tenant's own bars, so `countBar` gives them sentries, which also keep the packets from the operator's flows.

**Fix.** A [sentry](../sentries.md) stops only the packets that have an admission, which are those of the circuit's own services. Bars are again only for first rules with no port.

**Test.** The case `ovs/widened-bar-stops-operators-flows`, and `TestNoFlowOfTheOperatorsTakesATenantsPacket`.
