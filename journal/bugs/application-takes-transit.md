# application-takes-transit

**Open.** Found by model testers who read the design. A test shows it on the controllers' rules; it was not tried with real packets.

**How it shows.** The operators' own flows carry unlabelled packets from west through m to a firewall. An application whose grant has all of m, and that prefix, puts a service from m. No policy covers m's region, so the packets go round the firewall.

**Cause.** A service with no first port takes packets from every port, links included, and its policy goes by its own ends.

**Fixes that were weighed, and not built.**

| Option | Verdict |
|---|---|
| Refuse an application's service that starts at a link's port | One with no port takes the same packets. |
| Bar applications' services at every link's port | That is 360,000 more flows for each family at full size. It also stops the plain use in which a router hands its packets to a service over a planned link. |
| Give the service the strictest policy into its last region | Policies have no order, and traffic that truly starts at m would be sent through a firewall that nobody asked for. |

Nothing in the packet says where it entered the network. Traffic that a service carries has a label, and is safe. A grant that names ports keeps an application from the rest.

**Test.** `TestAnApplicationTakesNoPassingPacketRoundItsFirewall`.
