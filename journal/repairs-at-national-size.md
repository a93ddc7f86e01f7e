# Repairing 200,000 services within a second

## The problem

With source routes, `unbypassed_ms` had a p99 of 8.5 s in the national hurricane with two crashes, even with each controller on a machine of its own. The target is 1 s.
The deriver's simulation, in which a round takes no time, gave 600 ms. So the design could do it, and the question was what the real controllers did otherwise.

## What the tail was made of

I (a model) read the profiles of that run.

| Found | Evidence |
|---|---|
| **Restarted controllers decided nothing.** A decision needs three controllers, and only a home that has derived it can deliver it. | 11.5 s after their restart, two had not finished their first round. One that did took 7.7 s on its own goroutine, beside a second index for the census. Two more crash every 10 s. |
| **Skipped rounds took their work with them.** | Busy controllers decide one round in eight, and each did one tick's share of the reviews, backups and retries. So settling took 39 to 55 s, and on one machine rules still changed after 130 s. |
| **Every round sent all its changes again.** | [A bug](bugs/salt-repeats-every-decision.md). |
| **The two indexes were 620 MB of a heap of 1,340**, and nearly all its pointers. | The collector took 11.5 of a controller's 76 s of CPU. |

At a tenth of the size, with those mended, the same drill gave 351 ms, with the reports' own p99 at 292.

## What was changed

| Change | Gain by itself |
|---|---|
| The fabric keeps backups, ports' statements and links in flat arrays. The deriver keeps services and turns in slabs, and each service's rules in one string, so a visit reads nothing from the tree. A backup in use watches its own hops, and not their switches. | A first round: 12.6 to 6.6 s of CPU, and 287 to 212 MiB. The storm's rounds: 39.6 to 31.2 s. |
| Dear rounds are always spaced, to every fourth tick. A round's bounds grow with the ticks that it may stand for, and all paced work falls to every fourth. | The storm's rounds: 31.2 to 14.8 s. Outages at p99: 15 to 17 ticks. |
| A broken service turns to any chain that is ready. | Not timed apart from the row above. |
| Reviews take 7.6 s and not 12.6 after a storm, and their bound covers all that are due. | The last rule moves after 22 s, and not 27. |
| The census counts only while it is asked or scraped. | With neither: no second index, which took 4.2 s of CPU in the storm. **A cluster that is monitored still pays that.** Its index went from 255 to 189 MiB. |
| In an overload of over 8 s, rounds get a quarter of the time. | Not measured. |

The rows are single runs of `BenchmarkStorm` with seed 41, on two cores of a machine whose load was twice its cores, so the times are high and good to about a tenth. The counts and the simulated times are exact.
Its simulated failure of the grid has outages of 15 ticks at p99, settles in 22 s, and makes 0.14 reports of rules for each of its own.

## On separate machines

One run each, with seven controllers on machines of their own. Other work on commits and restarts lies between the columns, so the gain is not the deriver's alone.

| Times in ms | Target | Hurricane and crashes, before | At 1c998acf | The grid fails, at 8412776a |
|---|--:|--:|--:|--:|
| `unbypassed_ms`: median | | 699 | 356 | 351 |
| p99 | 1,000 | **8,515** | **1,320** | **2,109** |
| The reports of links that went down, p99 | | 1,048 | 941 | 576 |
| Working paths that a change broke | 0 | **102** | 0 | 0 |
| Settled after, s | 30 | **39** | **31** | 26 |
| The deriver's CPU in the storm, of a controller's, s | | | about 15 of 70 | |

A later hurricane with two slow liars and no crash met the targets: 862 ms at p99, no path broken, and settled after 26 s. Its slowest waits ended with a core switch's report of a mended backup, within 1.4 s of the burst.

With 5,000 writes a second it had 1,415 ms, and settled after 37 s. [The writes queued in the clients](bugs/distant-writes-count-as-late.md). The rounds took half of the time, a fifth of that to scan busy switches' tables for a few removed rules.
Both were mended after that run.

## Wrong guesses

- **That the index's shape was the cost of a storm.** Flattening it gave a fifth. Most of the cost was that a round repeats all that is still on its way, six or seven times at these round trips. Deciding a quarter of the rounds halved it, for 80 ms.
- **That reviewing more often must settle sooner.** The first try took 31 s and not 27: 1,058 services fell due in a tick, the bound was 1,024, and the rest waited a whole period.
- **That bounds could grow with the span for all.** Two tests rightly refused that for services with constraints, whose searches are dear. Theirs are as they were.

## Not built

| Idea | Why not |
|---|---|
| One index for the deriver and the census | A reader names its version, so it would move the index back and forth under the rounds. |
| Visit a service only in the first round after it broke, and in each rarer one | It would cut the repeats to about 2.5 with no added wait, but needs a date for every cause, and a write has none in the view. Spacing the rounds gave the same with no new state. |
| A cold home passes on a warm peer's decisions | Each switch has a home in each site, so one was warm in these drills. It matters if three pairs restart within 20 s. |
| Have the editor list each version's changes | Comparing two trees is 3.9 of the deriver's 15 s. But the list would be a second copy, made on the path of a commit. |
| Let a later mend of a backup replace an earlier one that is not yet reported | A burst's reports commit over half a second, so a first mend may cross a link that is yet to be reported down, and the second must wait for the first's report. In a run with writes, most of the slowest waits ended with a core switch's report, which fits. It needs a step that expects anything, and the benchmark commits a burst in one block, so it could not judge that. |
| Save the index with a checkpoint | A second copy that could disagree with the view. |

## What stands in the way

- **The reports.** A repair is one commit, a wait for the round, the round, and a signature's and a decision's trips. In the hurricane's burst the commit alone was 941 of the 1,320 ms. A lost waypoint needs two.
- **A first round** is still 8 s of CPU and 3.7 s of waiting on such a machine, of which 2.4 s ran on one core. Listing the services has since been moved beside the loading, which was not timed. Nearly all of it waits for memory.
- **A switch that is an end of thousands of services** reports them through the credit for bulk, and the judge counts a rule from its report. With 5,000 services and nothing else going on, the first were back 410 ms after its boot, and the last after 897.
- **Reviews.** Outside a storm every path is compared with its route every 7.6 or 12.6 s, if any link has changed. In the benchmark's 45 s after a storm, rounds took 41 to 44 s of CPU, over half of it for reviews and the moves that follow.
  The hierarchy could tell which routes a change spares, but one change in the core touches them all.
- **A backlog.** With all seven crashed, reports of cuts were over 2 s late, and ten changes of rules led into links that the view still had up. A round cannot see a report that has not committed.

## Is it still right?

At fe0e5165, 1,000 fresh seeds of the main property test and of that for reverses passed. Of 1,000 with recoveries, one found [a pair that met](bugs/pair-meets-partner-that-is-not-back.md), and one [a wrong status](bugs/backup-outlives-its-turn.md).
160 earlier seeds with lines had found [a backup over its cost](bugs/shut-hop-costs-nothing.md), and [a link that stayed shut](bugs/both-ends-wait-to-open.md).
