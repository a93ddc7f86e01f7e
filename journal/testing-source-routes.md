# Trying to break source routes

A model that wrote none of the pipeline or the deriver listed their promises, read the code, and sent real packets through real bridges. It used Open vSwitch 3.1.0 in user space, on an overloaded machine, so it judged no latency.
It then fixed four of its finds itself, so those fixes have had no independent test.

## Promises

| Promise | Tried | Result |
|---|---|---|
| No packet reaches another tenant | Random faults; odd frames; churn of nested prefixes; a recovery | Held, but for malformed packets |
| No packet passes round a filter, and a fragment cannot slip past a rule on ports | The same; IPv6 extension headers; commands with a dead agent | [Cut-short packets](bugs/cut-short-packet-passes-filter.md), [new filters](bugs/new-filter-skipped-without-agent.md), and one [open](bugs/filter-stops-seeing-fragments-ports.md) |
| No packet loops | Every probe of the random faults was counted at all hosts | None came twice |
| Tenants share no state in a filter or an appliance | `ct` in clones and groups; `learn`; a reboot | [Nested `ct`](bugs/nested-ct-mixes-tenants.md), [VLANs](bugs/appliance-vlan-passes-to-another.md) |
| The manual's stateful filter works | Two firewalls; TCP through a firewall and a source NAT | [Two directions, two firewalls](bugs/directions-take-two-firewalls.md) |
| A wider prefix never takes a narrower one's packets | Churn; malformed packets | As above |
| No path or backup crosses what it must avoid, and a diverse pair shares no switch | Taps at every switch, under random faults | Held |
| A protected service outlasts a cut or a dead switch with no quorum | Random cuts and paused bridges, with three controllers paused | Held |
| Links have room for the header | 1,500 bytes on nested headers and backups | Held. Larger packets have no such check, which the manual now says. |
| Parallel links share the load, and a drained one carries nothing | 64 flows on three links, with drains, cuts and a new cost | Held: 25, 20 and 19 |
| `service status` and `trace` agree with the packets | After each random fault | [A dead bridge](bugs/dead-bridge-carries-local-service.md) |
| A restart of the agent keeps connections | One TCP stream across three cuts with no quorum, and four restarts at its waypoints | Held |
| A recovery brings the rules back to the recovered plan | Lost changes of services, a policy and the wiring | Held |

## What found nothing

- **Random faults.** Four networks of 8 to 12 switches, with 24 services each, went through about 80 steps: cuts, silent cuts, killed or paused daemons, killed agents, lost state files, drains, rewiring and new keys, up to two at once.
  Up to 62 planned links with no cable gave switches numbers of each size, and so nested headers. The policies had two roles, and each filter two `ct`. All services used one IPv4 and one IPv6 prefix, in VLANs.
- **Odd frames.** Two and three tags of both kinds after the cache was warm, SNAP, NSH, MPLS, link frames, Cairn's own addresses, BFD's address and port, a TTL of 0, and chains of IPv6 extension headers.
- **Churn.** An application moved, removed and put three nested prefixes in each IP version in 220 steps, while the ingress's agent and daemon restarted, flows were deleted and filters lost. Of about 74,000 packets that arrived, none left by a wrong port or had the barred port.

## Limits that the manual now gives

- Five `ct` actions with `table` at one switch work on the path, and lose every packet that arrives by a backup. Four work on both.
- An action after `in_port` in a filter acts on the packet in its leg's header. A `ct` there commits nothing, and a tap there learns the leg's tag.

## Wrong guesses

- One run split 64 flows 54, 6 and 4 over three links, and the same flows differently later. With BFD at 300 ms the split was even, so the likely cause is false alarms on starved cores. A member whose BFD is down is skipped while another is live.
- Second tags, and later fragments that pose as whole packets, were expected to slip through the cache. None did.

## Leads

- **An old state file is believed.** A copy from the same boot, put back by hand, made a removed service within one switch carry again until the quorum returned. Nothing ties the file to the bridge. Changing `state` and back, or removing Cairn from a switch and setting it up again, should do the same.
- A service in a VLAN that its port shares with the operator is down with only "a switch lacks its rule". The cause is in the agent's log.
- While an agent is dead, its services show as `link_down`, and `audit` counts black holes, though the packets arrive. That is [fixed](bugs/dead-agents-service-called-down.md) for the status.
- A frame with a priority tag, in VLAN 0, is dropped, and does not count as untagged.
- Once, at a load average of 300, one of a carrying service's four probes was lost at its ingress while a neighbour's daemon was dead. It was not looked into.
- Not tried: the kernel's datapath, Open vSwitch 3.5.0, tunnels as links, liars, legs that need an extra stop, and frames sent into twins.
