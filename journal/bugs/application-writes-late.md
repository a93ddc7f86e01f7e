# application-writes-late

It is open. The project's own notes admitted it, and a model wrote this page.

**How it showed.** In [the outside checker's runs](../black-box-trial.md), two holders of one key had a p99 of 659 ms. A sole writer had 643 ms under lies, in seed 64.

**Cause.** A holder that loses its number learns that a commit later, and then leaps by a random distance, which may take many tries. The sole writer's delay is not traced: that needs idle cores, and there were none.

**Tried, and left out.** The receipt shows how far past the lost number the rival had got, so the loser can leap by that. In the test a receipt takes 150 ms, and the rival writes 100 times a second.

| Leap | Slowest write, ms | Numbers used in 6 s |
|---|---|---|
| As it is | 1,060 to 1,360 | about 700 |
| Both holders leap by what the receipt shows | 790 to 1,090 | about 2,200, as they outbid each other |
| Only one with nothing at all under way | 630 to 1,090 | about 950 |
| The same, twice as far, once | 630 | about 1,400 |
| And its own empty writes do not count as under way | 320 or 490 in 300 runs; but 770 to 1,090 in 5 of 1,580 more | not counted |

The last still misses the promise now and then, which was not traced. It also uses about twice the numbers, and each empty write counts against the grant's rate.

**A fix to try.** Give each holder its own run of numbers.

**Test.** `TestASecondHolderOfAKeyIsSavedWithinThePromise` in client, for the two holders.
