# application-takes-transit

**Found by** model testers who read the design. On real bridges, 20 of 20 packets then went round the firewall.

**How it showed.** The operators' own flows carried unlabelled packets from west through m to a firewall. An application whose grant had all of m, and that prefix, put a service from m. No policy covered m's region.

**Cause.** A service with no first port takes packets from every port, links included, and its policy goes by its own ends. Nothing in a packet says where it entered the network.

**Fix.** An application's service gets nothing from a link if its policy is weaker than any other into its last region, unless the grant names that port. One that starts at the link's port is stopped. One with no port is barred at each link, for every VLAN.
Rounds judge this, and not the write, since a policy, link or grant can change afterwards.

| Option | Verdict |
|---|---|
| Refuse a service that starts at a link's port | One with no port takes the same packets. |
| Bar all applications at every link | It stops every service that a router feeds over a link, though no policy is at stake. |
| Give the service the strictest policy into its last region | Traffic that truly starts at m would pass a firewall that nobody asked for. |
| Bar just the prefixes that could evade a policy | In the drills that is about four services in five, mixed with the others, so most writes would add a flow at each link. |
| Bar such an application's prefixes at that switch, as widely as others' allow | Chosen. It is mostly one flow for each link and family. |

**Cost.** Barred packets are dropped, so an application can still stop the transit for a prefix that it was granted. Its other portless services at that switch get nothing from links either.
A released agent takes no bars. The drills with writes were not timed again.

**Tests.** `TestAnApplicationTakesNoPassingPacketRoundItsFirewall`, `TestAnApplicationLosesPassingPacketsWithTheChangeThatForbidsThem`, and the case of this name.
