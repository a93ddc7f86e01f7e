# router-bypass-unseen

**Found by** a tester (a model), with two routers that shared a LAN on which their agents did not shake hands.

**How it showed.** A real connection went from one to the other round the firewall. `trace` said that the packet was delivered at the first, and `audit` exited with 0.

**Cause.** On a bridge a port with no link leads to hosts. On a router it may lead to any router.

**Fix.** A way to a next hop on such a port has a fate of its own. `audit` counts it as unfollowed if the address is in a connected subnet of a region that the packet may not reach yet.
It does the same if a connected subnet holds the address of such a region's router, which shows a shared LAN whatever is routed over it.

| Other ways, not built | Why not |
|---|---|
| Doubt every next hop on a port with no link | No router with a customer would ever pass. |
| Report next hops' addresses, and follow the router that owns one | It takes room in each of a million flows, link-local addresses are not unique, and a router with no agent in between still hides the way. |

**What is left.** A way through a router with no agent, to a prefix that is itself behind a next hop with no agent, looks like a customer with two homes. The manual says so.

**Tests.** `TestAWayBetweenRoutersThatTheViewCannotSeeIsNotCalledSound` in internal/state/trace, and `TestAnAuditDoubtsALANByWhichPacketsGoRoundTheFirewall` in lab/carrier.
