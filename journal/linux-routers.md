# A copy of a Linux router's routes

## The problem

The only driver was for Open vSwitch, so a carrier could attach nothing that it owns. A driver that only reports is enough for a view, `trace` and `audit`, if its flows really equal the kernel's routes.
Netlink makes that hard. Routes go with a link, an address or a nexthop object, and no event tells of them. An event does not always say which of a prefix's routes it is about. Events are dropped when the socket is full, and a dump is no snapshot.

## Options

Only the last was built.

| Way | Judgement |
|---|---|
| Apply every event, and work out the silent removals | That copies the kernel's code for two families, and a mistake stays in the view for good. |
| Read all routes after any event | Simple, but a router with a full table gets events all day, and would never stop reading. |
| **Apply the events about a prefix's only route. Read all routes after any other, and again a second later, until a reading finds nothing new.** | Ordinary BGP churn costs no reading. |

A seeded test gives a real kernel random commands, and compares the copy with a new reading. It fails if the driver ignores links' and addresses' events, or believes a replacement among several routes.

`mdlayher/netlink` was taken over `vishvananda/netlink`, since it shows every attribute. A rule's selector that the driver does not know has to become a doubt in `audit`, and a library that parses into fixed fields would drop it.

## Routes as flows

`trace` has no look-up that falls through to another table, and `audit` starts only from table 0. So each rule's routes are put in table 0, with the rule's rank and the prefix's length for a priority.
Two things needed `trace` itself to know that a switch is a router. A router sends a packet back by its in-port, so a loop between two would have been called a black hole. And each unused address of a link's subnet would have been
sent to and fro. An action on every flow could have said the first, but would take much of the view's 32 MiB for a switch. One marker flow says it.

## Figures

From `BenchmarkHalfAMillionRoutes` in `lab/carrier`, on 14 cores. A link is cut and mended 17 to 27 times in each phase, and is timed from the start of `ip` until a verified read shows it usable.

| Run | Adding 500,000 routes | A link meanwhile: median, worst | Flushing them | A link meanwhile | The agent's CPU and peak memory |
|---|---|---|---|---|---|
| 1 | 9.8 s | 71, 291 ms | 8.6 s | 92, 576 ms | 18 s, 438 MiB |
| 2 | 11.1 s | 72, 290 ms | 12.6 s | 109, 639 ms | 20 s, 416 MiB |
| 3 | 9.9 s | 57, 270 ms | 11.0 s | 221, 428 ms | 17 s, 408 MiB |

So a link does not wait for the ten seconds of routes, but is slower than its 17 ms at rest. The likely cause is the reports of routes that are already signed, which a switch's one stream has to commit first.
On cores that were shared with much other work, the worst link took 1.8 s.

## A link behind a table

A tester (a model) logged each report's signing and receipt, and confirmed that cause. With 8,192 flows under way a link's report took 200 to 300 ms. Its switch then counted as late, so the next one was not even signed.
The agent's own turns were short. Each row is from the same benchmark, which times a link's return at 16 to 38 ms at rest.

| Flows under way | Runs | Each phase | A link: medians | Worst |
|---|---|---|---|---|
| 8,192, by turns with the last two rows | 4 | 10.2 to 15.6 s | 35 to 293 ms | 764 ms |
| 2,048 | 1 | 9.3 to 9.9 s | 37 to 38 ms | 115 ms |
| 1,024 | 1 | 9.4 to 9.8 s | 35 to 37 ms | 99 ms |
| Scaled at each receipt, to take twice the quickest receipt's time and 20 ms (f8ebe7d6) | 3 | 8.8 to 12.1 s | 36 to 75 ms | 344 ms |
| **100 for each millisecond of the quickest receipt, from 2,048 to 8,192** | 3 | 9.5 to 10.2 s | 37 to 38 ms | 183 ms |

A fixed 2,048 makes a far switch slow: in simulated time, with a round trip of over 100 ms, 40,000 flows took 2.4 s where they had taken under 1 s.
Feedback looked the better design and lost, probably because controllers take a burst quickly and then pace the switch, so that each quick receipt opened the window again.

What is left: a switch's first window is still whole, so a link may wait once as before. Far switches keep the whole window, and the wait. Cairn's own rules are not paced.

## Not built

A driver that carries services was not tried. Cairn's label has 64 bits and an MPLS route's key 20, and routes have no bundles.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Ports

A port is an Ethernet interface that is no tunnel, and is not in a bond or a bridge. The agent [shakes hands](../docs/design/switches.md#links) on each, with frames of the type `0x88b5`. Leave ports that face customers or an exchange out of `interfaces`.
A link joins two agents directly, on the very interface that the routes name, which may be a VLAN or a bond.

A trace ends at any other Ethernet interface: `delivered` on a connected subnet, or `passed to a next hop outside the view`. Such a packet may go on round a firewall, over a LAN or by a router with no agent.
So `audit` counts it as `unfollowed` if it has yet to pass the firewall on the way to a router that has its address, or has it in a connected subnet. A management LAN that joins two regions is such a way, and so is a default route
that takes your own prefixes: give those a `blackhole` route. An audit cannot see a way through a router with no agent to a prefix that is behind another with none.

### Limits

| With 500,000 routes | In three runs |
|---|---|
| Until all are certified; until all are gone after their link fails | 9 to 10 s each |
| A link's return meanwhile, which takes 18 to 38 ms at rest | medians of 37 to 38 ms, and 183 ms at worst |
| The agent's peak memory | 406 to 416 MiB |

These are from the benchmark that `CAIRN_BENCH=1 .ci/run carrier` runs, with four controllers on the same 14 cores of a Xeon virtual machine.

- The view has room for about a million routes of one router. Each rule that names a table counts its routes again.
- `audit` tries each route, but counts one that has thousands of others inside it as `unfollowed`. A default route over a full table is one.
- `.ci/run carrier` tests the driver with FRR's OSPF, on veth interfaces. Bonds, VLANs, VRFs, MPLS and hardware ports have not been tried.
