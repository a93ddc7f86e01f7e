# dark-last-port-counts-as-carrying

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A service's last port lost its carrier. Nothing arrived, yet the service counted as carrying, `trace` said "delivered", and `audit` ended with 0.

**Cause.** The view knew nothing of ports that are not links, but whether a tenant's was absent.

**Fix.** Agents report such a port's [traits](../port-traits.md). Status, trace and audit read them, at the first port too.

**Test.** The case `ovs/dark-last-port-counts-as-carrying`, and `TestAServiceIsDownWhileAPortThatIsNoLinkLosesItsPackets`, `TestNoPacketIsDeliveredThatAPortLoses`.
