# forwarding-off-delivered

**Found by** the model that wrote [linux-routers](../linux-routers.md), as a limit of that design. Another model then reproduced it.

**How it showed.** A router had IPv4 forwarding off. None of 20 packets arrived, and `trace` said "delivered".

**Cause.** The router's agent reads only routes and rules: no sysctl, nftables, tc, XDP or IPsec.

**Fix.** The agent reports forwarding that is off as a [trait](../port-traits.md) of a port, or of the router. It still reads none of the others.

**Test.** The case `routers/forwarding-off-delivered`, and `TestForwardingThatIsOffIsReported`.
