# repairs-lag-in-disaster

**Open.** Found by a model, in the first whole national drills with services on one 32-core machine.

**How it shows.** The hurricane, with two crashes at each burst, hits 151,000 paths where no bypass helps. Half work again within 2.6 s, but `restored_ms` has a p99 of 47 s, against a target of 1. The services settle 67 s after the storm.
Those whose own end switch has rebooted wait longest. Without crashes the whole drill has not been played.

**Cause, as far as it is known.** The repairs need over 600,000 rules, and a round does about 4,000 steps of them, however many rounds were skipped before it. In that storm a round takes 180 ms at the median and not 40, much of it on one core,
to take in what 20,000 updates a second change. A congested controller also decides only one round in eight, and by arithmetic its threshold of about 700 waiting reports is passed whenever two controllers are down.

| `lab/bench/paths`, at full size | Restored, p99 | Changes an update in the storm |
|---|--:|--:|
| Every round is decided (seed 33) | 1.3 s | about 1.3 |
| One in eight, with twice the repairs in each, and commits and deliveries of 150 ms (seed 6) | 13.7 s | 0.59 |
| The real drill (seed 6) | 47 s | 0.37 |

So real controllers agree on fewer rounds still. How many was not counted.

**Tried, in 9fef2fc5.** I guessed that the budget and that threshold were the limit. Rare rounds got twice the repairs, and congestion went by slow commits. One drill gave 46 s, 0.28 changes an update, and a commit p99 of 700 ms against 507.
It also had two other changes, and one working path was broken by a change of rules, which I did not trace. Larger rounds probably only come more seldom.

**What might fix it.** Take in a round's changes on several cores, or beside the round before, so that its time goes on repairs. Following links, filing services and judging bypasses are about two thirds of it.

**Test.** `TestARareRoundRepairsForThoseThatWereSkipped` in internal/controller/forwarding.
