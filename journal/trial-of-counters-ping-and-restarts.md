# A trial of the counters, ping and restarts

A model that wrote none of the code tried the fixes up to c867cb4f, with real packets on the userspace datapath. The cores were crowded, so lateness was not judged.

## Found

Each showed at least twice, and its control was right.

| Bug | Trigger |
|---|---|
| [early-scrape-counts-twice](bugs/early-scrape-counts-twice.md) | A scrape as the agent starts |
| [hold-stops-working-hand-over](bugs/hold-stops-working-hand-over.md) | Flows for TCP and UDP that hand over by `write_actions`. 17bc9f12 carries them. |
| [busy-service-hides-drops](bugs/busy-service-hides-drops.md) | Steady traffic. 17bc9f12 has it too. |
| [successor-billed-for-predecessor](bugs/successor-billed-for-predecessor.md) | One change that puts a line in another's place |
| [second-upgrade-revives-totals](bugs/second-upgrade-revives-totals.md) | An upgrade, the way back, and another upgrade |
| [killed-agent-loses-last-counts](bugs/killed-agent-loses-last-counts.md) | A repair, and a kill before the next scrape |
| [ping-answers-for-hung-bridge](bugs/ping-answers-for-hung-bridge.md) | A paused bridge under a line of one switch |

## What held

Each of these was tried once.

- **Restarts with no quorum.** A line carried again after a kill of every agent, bridge and database; three quick restarts; restarts with a dark link or no bridge; an agent of 17bc9f12 and back; and with no controller at all. A revoked neighbour's gates and an unwired link's stayed shut.
- **Meters.** A foreign one was removed, and deleted ones were put back.
- **Counters.** Nothing was counted twice through a new bandwidth, a stateless or tracking filter, a lost state file, or deleted meters with a scrape just after. Policed frames, tagged or not, were not booked as drops. Probes were not counted.
- **Ping.** It was right for an IP service and a line with an agent of 17bc9f12 at either end, after a cut with no quorum, and with both ways cut.
- **Tunnels.** One over 1,728 bytes carried full-size packets, also with one agent of 17bc9f12. It shut at 1,500, stayed shut through restarts, and opened again. Three restarts lost 0 of 3,600 packets. Beside other trials on the same cores, two runs lost packets, also between restarts.
- **Capacities.** `link` and `switch` had one through a new cost, and `link` lost it with `unlimited`.

## Leads

- On starved cores the counters often fell short with no change of the plan: 608 of 1,000 at worst. False alarms of BFD and [sweeps](bugs/sweep-loses-counts.md) may explain it. That was not checked.
- A last count that comes after a scrape has seen the next flow with its key would be booked twice. Three tries did not show it.
- A probe that arrives after 1 s but before the question counts as received, and the way back is blamed.
- A line's probe with no answer is lost whatever the egress says, yet counts as `unknown` if that cannot be asked.
- A tunnel whose far end is a device with an MTU is tested at that MTU, and not at 1,678.
- One flow with `ct` in the ingress filter makes every policed packet count as passed, also for services that never meet it. That would hide their drops.
- Not tried: the kernel's datapath, lying controllers, controllers of both releases in one cluster, capacities in watches, and thousands of meters.
