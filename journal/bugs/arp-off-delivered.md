# `trace` and `audit` pass a router's link that has `arp off`

**Found by** a tester (a model), at 77c65aec, from a lead in `leads-paths.md`.

**How it showed.** After `ip link set dev to-e arp off` on the firewall, 0 of 20 packets arrived. `trace` said "delivered", and `audit` exited with 0, in 2 of 2 runs. One of them tried IPv6 too, with the same result.

**Control.** Without that setting the packets arrive, in one run. With a wrong permanent entry for the gateway, `trace` rightly said that it could not follow them.

**The promise that it breaks.** An exit status of 0 means sound (P135), and a gateway that is not the link's neighbour counts as unfollowed (`audit.md`).

**Class.** wrong. It is a relative of `dead-gateway-delivered`. The case belongs in `routers`.

**Cause.** The kernel then gives each gateway an entry in the state `NOARP`, with the port's own address. `parseDevice` does not read `IFF_NOARP`. Likely the kernel sends no event for such an entry, so the gateway is judged by its IP address alone. That was not traced.

**Fix.** `arp off` is a trait of its port, and a packet that comes or leaves by that port is also unfollowed. `disable_ipv6`, from the same lead, is one for the IPv6 packets that come in.

**Tests.** `TestWhatNoRouteShowsIsReported` and `TestAPortWithNoIPv6IsReported` in agent/linux, `TestWhatARouterMayDoUnseenIsNotFollowed` in internal/state/trace, and the case of this name.
