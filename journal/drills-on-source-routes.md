# The first drills on source routes

## The problem

The deriver and [its judge](judging-source-routes.md) had met only in one process, with no log, no seal and no agent. The simulated switches, the liars, the black box and the record check all knew labels.

## Choices

| Question | Choice, and why |
|---|---|
| One table for all simulated switches | `lab/kit/entries`. The drills, the black box and the record check each had their own. The last two had used only public packages, and an entry's codec is not public, so they now share the product's codec and keep their own way of following a packet. |
| Where do links' numbers come from? | The drills' judge numbers the founding plan itself, so 120,000 agents need not read their wiring. The record check rewires, so it takes the numbers from its agents, which tests those too. |
| When does a switch say that it forwards? | Always. The old ones said that they fail over only if the workload had services, but `up` gets its services later. That is one more flow for each switch in every drill. |
| What does a liar push? | Whole chains round the firewall, with the fingerprint of what the switch has. Without that the switch would drop the step anyway, and the lie would test nothing. |
| Which paths may differ from `paths.csv`? | Those through a dead or robbed switch, of which the view may not know, and those whose last change had no receipt. Comparing only "settled" drills would have skipped the starved ones, which are the likeliest to differ. |
| Is a service that its constraints keep down "left out"? | No longer. The first drill with `max_cost` gave 8 false violations. The judge now searches under the constraints, but only at the end, so the waits still count time with any route. |
| How does a drill move its switches? | After the schedule, a new process takes over each share, with the hardware as the schedule left it. Moving in mid-storm would need the old process to hand over its state, which a released program cannot learn to do. |
| When is the load over? | When no entry has been added for 3 s. I first waited for removals too, and took the 30 s for slow protection. It was unused backups going, after all had been laid in 5 s. |

## Measured

Each ran once unless it says otherwise, with every process on five threads of a busy AMD EPYC, so the waits say little. None had a violation, and every honest controller's paths were the judge's.

| Drill | Working paths broken | Relapses | Settled after |
|---|--:|--:|--:|
| The demo | 0 | | 16 s |
| 48 switches, 60 services, 20 writes a second, two liars | 0 | 0 of 171 waits | 15 s |
| 1,200 switches, 10,000 services, `crashes.csv`; paths were not yet exported | 0 | 12 of 6,561 | 18 s |
| The same with `outages.csv` and writes | 2 | 42 of 4,387 | 19 s |
| 12,000 switches, 100,000 services, `outages.csv`, 1,000 updates a second | 0 | 17 of 5,461 | 78 s |
| The national network at 3,000 switches, 5,000 services, writes, a liar and a restart of all; the second run | 0 | 923 of 8,932 | 17 s |
| 120 switches, 697 services, of which a third have constraints or a partner | 14 | 10 of 4,992 | never: `off_route` ignores constraints |

- The two breaks are [a move after an outage](bugs/move-after-outage-meets-old-cut.md), since mended. Of the 14, the first ten were seven paths whose cost had passed their `max_cost`, and three halves of pairs.
- The national drill's first run broke four paths by [a move through a switch that had just booted](bugs/move-meets-link-of-booted-switch.md).
- The large drill was starved. No decision was installed from the first restart of all, at 15 s, until the backlog had drained, at 80 s. [That is the first round's cost](two-slow-spots.md).
- The national network at 3,000 switches, with its grid failure, showed two faults of the lab's own. A switch that rebooted with almost nothing in the view did not repeat `Forwards`, so the judge took it for dead. It now says so before its first listing, as the real driver does.
  And the survey's removals repeat the entry's value, which the judge took for malformed. The comparison with `paths.csv` caught the first as well.
- Of five bugs planted in the product, a drill caught four at once. The fifth lay in `fabric.Status`, which the exports no longer use for their paths, so it was moved to the census.
- The comparison with `paths.csv` failed the demo, whose own write was in no record. No test ran the demo, and now one does.
- The first upgrade left 182 applications' services out. Their grant was `anywhere`, which does not include the hand-over. `upgrade finalize` now objects to that.
