# The successors of the fault tests, read again

Source routing changed about 160 cases in lab/cases, and most tests in lab/ovs. A model that wrote none of those changes read them against 381e064b, and this is its judgement.
What it mended itself has had no further reader.

## Method

It read the diff, shared scripts first, and asked of each case: does the trigger still happen, is the verdict as strict, and can it still fail?
It then planted faults in a scratch copy of the product, each behind a value of an environment variable, and ran the cases that are meant for each.
**Reading was not enough.** Of the four cases below that could no longer fail by their trigger, reading made it doubt two. The other two showed only under a plant.

## Mended

| Case | What was wrong | Now |
|---|---|---|
| `gate-outlives-dead-link` | The neighbour's protected ports stopped the forgery, so it never met the gate. It passed with every gate open. | Also sends on the link itself |
| `wider-prefix-returns-at-full-table` | The drained service lost its flows before the tables were filled, and never returned. | Also adds the narrow prefix while the wide one carries |
| `bypass-ignores-constraints` | The script was unchanged, but backups are now laid by class, so there was no wrong one to take. | A second service has a backup over the avoided switch |
| `diverse-waits-for-full-table` | A transit switch needs no room. | Stays. Its successor with firewalls sometimes shows [an open bug](bugs/repair-waits-for-full-firewall.md). |
| `bridge-restart-without-agent` | It tested the twin, but no longer the far gate. | Also sends on the link itself |
| `gate-inherited-without-quorum` | It forged no token, before either, so a gate that stayed open would pass. | Also sends with the token |
| `audit-blind-to-tagged-protection` | A proposed change let `audit` end in any way but 1 beside a sound backup. | Only 0, or 3 with the notice of foreign flows |
| The seeded trial | It had half the rate, and no whole datagram in fragments. | Its author restored both |
| The two tests of a revoked neighbour behind a dead agent | One had lost a check to [a bug](bugs/revoked-switch-reaches-past-dead-agent.md), and the other never showed that its frame could arrive. | Both checks are there, and pass |

`drain-with-first-agent-down` was unchanged, and failed in both of two runs: the drain was taken, and packets went on crossing the switch. Such a drain is now refused, and the case passed its one run since.

## Weaker, because the design gives less

| Case or test | The old verdict | The new one | In the changelog |
|---|---|---|---|
| `replugged-tenant-falls-to-table-0`, and all that replug a tenant | The port returns to `br0`, and leaks nothing | It returns to Cairn's bridge. **Put into `br0`, it sent 20 of 20 packets by the default route.** | In part: it needs adopting again |
| `portless-falls-to-table-0` | A default route alone takes nothing | The operator also puts back the hand-over | Yes |
| `widened-bar-stops-operators-flows` | One port and VLAN is split by prefix | By VLAN | Yes |
| `replug-escapes-waypoints-filter` | The filter names a port | It cannot | Yes |
| `circuit-of-1504-unusable`, and the circuits of five more | 1,504 bytes carry a service | They carry nothing, and the status says why | Yes |
| `upgrade-with-stated-room-loses-packets` | No packet is lost | None before the moves, and none leaks in them | Yes |
| `old-audit-sees-black-holes` | The old `audit` never exits with 1 | It does after the moves, but names no fault | Yes |
| `drain-with-first-agent-down` | The path leaves the switch, or the drain is refused | Only the second is possible | Yes |
| `senders-tag-*`, `TestASendersTagsDoNotChooseTheLastVLAN` | A tagged frame with no first port is delivered untagged | It is dropped | Not when this was read |
| `tenants-mix-in-filter`, and other filters with `ct` | Any zone works | Only the tenant's | Not when this was read |
| `first-ingress-filter-drops-all`, `TestAnAgentThatStartsFindsAFirstIngressFilter` | A miss passes | The filter needs a flow that passes. The case still bounds the gap at 500 ms. | Yes |
| `TestAFullTableDoesNotSkipAFirstIngressFilter` | Allowed packets go on | They may stop until there is room | In general: a full table loses packets |

## Other changes of substance

| Case or test | Change | Judgement |
|---|---|---|
| `bar-goes-before-its-rule`, `moved-service-takes-transit`, `returning-service-outruns-its-bar`, `tenants-bar-goes-first` | There is no bar, so the race has no object. | They show only that a service takes nothing that was not handed over. `application-takes-transit` and `new-policy-misses-transit` hold the grant. |
| `*-falls-to-table-0`, `*-sentry`, `table-0-before-agent` | The operator's flows are in another bridge. | As strict for an adopted port |
| `constrained-waits-for-full-table` | The full switch is in transit. | The trigger does nothing. It shows that the repair keeps to the constraint. |
| `repair-runs-out-of-labels`, `rules-left-for-good` | The transit switch became a firewall. | As strict |
| `audit-blind-to-tagged-protection`, `TestAnApplicationHandsAPortToAnotherTenant`, `TestAuditNamesAFilterThatSpoilsAPacket` | The agent undoes the operator's flow, or the filter cannot loop. | **On real bridges they no longer make `audit` find a broken backup, a leak between tenants or a filter's loop.** internal/state/trace has pure tests of the first two. |
| `mended-flow-leaves-ghost` | `audit` may doubt for a minute. | As strict after that |
| `listener-taken-for-controller` | The agent takes a standalone bridge. | As strict: the flows must stay |
| `appliance-*`, `fragments-*` | Tickets for labels | As strict. The overlap with a swapped tag is a new open case. |
| `name-clash-takes-gate`, `reload-skips-firewall`, `restart-ignores-constraints`, `tenants-mix-in-filter`, `undone-prefix-loses-both-rules`, the replugs behind a filter | More is tried or demanded. | Stricter |
| `slow-disk-drops-links` | A check of the set-up compares sizes, not bytes. | The verdict is the same |
| The seeded trial | Its controllers share one process. | Stricter otherwise: a finding now fails the run |

## Planted faults

Each pair ran once. A star marks a case that failed only once it was mended, or was tried only then.

| Fault | Caught by | Passed |
|---|---|---|
| A leg's end ignores the tag | `dumped-flows-lose-their-tag` | |
| A gate ignores the token | `shown-token-stays-good`, `gate-outlives-agent`, `TestAHostThatTakesADeadAgentsLinkGetsNothingIn` | |
| Every link's gate is open | `gate-for-stranger`, `gate-without-handshake`, `gate-inherited-without-quorum`, `report-only-neighbour`, `gate-outlives-dead-link`\*, `bridge-restart-without-agent`\*, `TestUnwiredPortIsShut` | |
| A tenant's port takes headers | `name-clash-takes-gate`, `TestHostCannotBringItsOwnHeader` | |
| A twin passes headers | `bridge-restart-without-agent` | |
| A miss goes to the operator's bridge | `replugged-` and `rebooted-tenant-falls-to-table-0`, `full-` and `overfull-table-has-no-sentry` | `table-0-before-agent`: no agent, so no planted flow |
| A service with no port takes tenants' misses | `portless-service-takes-tenants-traffic`, `new-tenant-without-agent`, `replugged-tenant-joins-portless`, `tenants-bar-goes-first` | `priority-tag-leaves-tenant`, `split-of-down-service-leaks`: nothing misses |
| It takes links' packets | `bar-goes-before-its-rule`; `moved-service-takes-transit` in its set-up | `application-takes-transit`: the grant stops it |
| The grant is not asked | `application-takes-transit`, `new-policy-misses-transit` | |
| Nested claims are ignored | `undone-prefix-loses-both-rules` | `split-of-down-service-leaks` |
| Priorities in place of disjoint prefixes | `wider-prefix-takes-last-room`, `wider-prefix-returns-at-full-table`\* | `split-of-down-service-leaks` |
| Filters are skipped | `firewall-filters-nothing`, `full-table-skips-ingress-filter`, `fragments-take-anothers-verdict` | |
| An empty filter passes | `deleted-filter-passes-all`, `continuing-table-opens-filter`, `recreated-bridge-forgets-filter`, `TestAWaypointThatLosesItsFilterPassesNothing` | `unfiltered-firewall-passes-audit`, whose verdict allows a failing `audit` |
| Fragments hide their ports, and pass a NAT | `fragments-pass-port-filter`, `fragments-skip-nat` | |
| One zone for all | `tenants-mix-in-filter`, `tenants-mix-in-ingress-filter`; `changed-service-loses-its-zone` in its set-up | |
| Only the address brings a packet back from a filter | `appliance-relabels-packet`, `appliance-mixes-overlapping-tenants`, `TestAPacketComesBackFromAFilterInItsOwnServiceOrNotAtAll` | |
| A constrained packet takes the plain backup | `bypass-ignores-constraints`\* | |
| A replugged port is followed, unfiltered | `replugged-tenant-` and `late-port-escapes-ingress-filter`, `restart-opens-shut-port` | |
| Ports are not protected | `in-band-floods-tenants` | |
| A delivered frame may enter again | `table-1-delivery-loops` | |

No plant made `split-of-down-service-leaks` fail. It needs a gap between one rule's removal and the next one's arrival.

Four plants were wrong at first, and cases passed them. The bridge refused one. Protected ports stopped one, and the agent set the handling of fragments in a second place.
A backup that only ignored its class was passed by `bypass-ignores-constraints` even when mended, probably since the two backups then had one match and the right one won. `restart-ignores-constraints` and `exemption-drops-at-protected-port` passed it too.

## Not read, or not run

- About 110 of the changed cases were only read, and so were all but eight tests of lab/ovs. The seeded trial, lab/ovs/trial, the drill and lab/carrier were not run.
- Unchanged scripts were searched for the old pipeline's words, and seven were read. `bypass-ignores-constraints` shows that an unchanged one can have lost its trigger.
- Not read: lab/ovs/fleet and outside, the trial's moved helpers, the seeded trial's faults and network, and the cases that were added after the port.
- Nothing ran on the kernel's datapath.
