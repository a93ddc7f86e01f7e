# While reports are late, a repair stops a path that has healed

**Open. Found by** national drills: 10 and 17 working paths broke after all controllers had crashed, 3 with a site down, and 47 at 5,000 writes a second.

**Class.** lost packets, until the missing report has committed.

**How it was traced.** Those drills' histories were gone. So a model played the national storm at 12,000 switches and 20,000 services on the deriver's simulated cluster, with the lab's judge. These are single runs.

| What was late | Working paths broken |
|---|--:|
| Nothing | 0 |
| Commits stop for 4 s, and the backlog commits in its order (two seeds) | 0, 0 |
| The same, but each switch's backlog commits at a random time within 3 or 6 s (three runs) | 128, 0, 1 |
| A quarter of the switches sign their rules' reports 4 s late, and the judge counts a rule from its report | 70 |
| The same, and the judge counts it from when it was installed (two seeds) | 0, 0 |

In the third row the simulated switches did not repeat the link-ups that the new order had voided, so it overstates how long the view stays wrong.

**Causes.** There are two, and which made how many of the drills' breaks is not known.

1. **A backlog commits out of order.** The view has a cut that has since been mended, and lacks another. The path works, but the view shows it broken, so its backup or its hops are replaced with a way over the unreported cut. In the run with 128, 105 were lost on a backup.
2. **The judge counts a rule from its report,** and excuses it only if the failure that it leads into is under 2 s old. A rule that is signed seconds after it was installed is then blamed for a failure that came later. That loses no packet, and fits the drill with 5,000 writes, whose rules' reports waited.

A later drill with all controllers crashed broke 3 paths, on dark links at two core switches, within 21 ms. That fits the first cause.

**Why it stays.** A round cannot see a report that has not committed. To make no repair until a backlog is gone would leave thousands of paths down for seconds, to spare tens. Moves by choice already pause for 3 s after the log has stood still.
The judge's definition was kept, so that its figures stay comparable.

**Test.** `TestARepairStopsNoHealedPathThoughReportsAreLate` in internal/controller/paths, which is expected to fail.
