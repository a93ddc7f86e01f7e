# worst-delay-over-promise

**Found by** the reader of the promises (a model), from [the protocol's own bound](../../docs/reference/protocol.md#the-worst-delay), then 780 ms, and from windows of 504 to 548 ms in storms. A second reader (a model) found
that two liars among seven could hold the p99 of a whole run over 500 ms, in a way that the bound leaves out. That is fixed. The bound is as it was.

## A lying leader and a lying home: fixed

**How it showed.** A drill on the `demo` network for 20 s, with round trips of 10, 20 and 25 ms. The leader c1 and c4 both told `creep` and `rival`. In two runs the leader kept its term, and the p99 was 518 and 632 ms. The simulator had played this pair and seen nothing, since its
switches send to all their homes at once.

**Cause.** The leader made every commit take 130 to 180 ms, which its deadline allows. The homes' reports never committed, and the homes were still first with the receipts. Three rules of the agent then added up:

- The wait for the favourite was three times what a hedged report took, up to 400 ms. A comment said that no liar could bring that about, which is true only of a home.
- A home's word that a report was stalled added 120 ms to that wait, and not to the usual one.
- A late switch signs nothing more. So a change waited out one report, and then the whole wait again in the next.

**Fix.** The report after an overdue one goes to all homes at once. That ends the double wait, and measures the cluster's whole time, where a hedge shows only what is left of it. So the wait need be only a third longer than that.
The word "stalled" puts a copy off until 240 ms, and adds nothing to a longer wait.

| Build | p99 of three runs, ms | Worst 5 s | Slowest update |
|---|---|---|---|
| Before | 687, 630, 504 | 891, 761, 764 | 1,043, 962, 971 |
| After | 346, 344, 259 | 404, 360, 290 | 514, 454, 400 |

These were played in turn, all on three cores of a busy machine, with `creep` held to 40 ms. The leader still lost its term at some point in five of the six. In four more pairs, with `creep` as it is, the p99 was 405 to 751 ms before and
252 to 428 after. One of the latter had 5 s at 527, which I did not trace. None of this was run at 5,000 updates a second.

**Test.** `TestALyingLeaderAndALyingHomeTogetherKeepNoChangePastThePromise` in internal/switches/reporter. Without the fix a change waits for up to 1.3 s. With it the promise holds while a commit takes up to 175 ms, which leaves little to spare.

**Cost.** One more report is copied after each that was overdue, and after each 5 s of a slow cluster. An agent of an older release stays open to the attack.

**Wrong guesses.** I first only capped the wait at 240 ms. Reports then took 421 ms at most, but updates 675, which is how I found the double wait. That cap would also have copied every report of an honest cluster that takes 240 to 400 ms.

## The unluckiest report: no bug under the requirements

With 19 controllers, six liars that lead in turn and send no cuts hold a report for 652 ms in the simulator. With seven, the first reader had both liars void an opening and fill their windows with forgeries,
at 144 combinations of moments and places in the roster, and the longest wait was 284 ms. A lying home's 120 to 240 ms comes on top, so a single report can pass 500 ms.

**Cause.** A liar that leads cannot be told from a slow network until its deadline has passed, so f in a row cost f deadlines and f changes of leader. The other terms of the bound add to that.

**Second reading.** The requirements promise a p99, with seven controllers. To reach it the liars must repeat these terms, and I found no way to.

- They lead again only if the honest leaders fall. That takes three honest complaints, and only a term that follows a liar's can be voided. A leader gives way only to an honest claim of a shorter round trip, so the nearest honest one stays.
- One attack can be kept up. I had a leader, with `creep`, enclose its fellow's unsigned forgeries in every cut. It kept its term, and each voter refused 17,500 a second, which is 0.9 of a core.
  The p99 was 99 to 107 ms in the simulator, with one, two or four workers and 500 reports a second.
- Windows of forgeries beside the pair above were not timed, since that needs cores for each controller.

| Change | Result |
|---|---|
| The new leader applies the locked block before it opens, so that nothing can void its opening | Built. With the block at hand, the longest wait fell by 0 to 27 ms. With the block held back it rose from 197 to 335 ms or more, as the honest leader missed its deadline. Not kept. |
| Drop a batch at its first forgery | The rule was built, and is unsafe. Of two voters, the one whose head had passed the forgery kept the batch's good report, and the other dropped it. To agree, all would have to verify every report of a late backlog. A liar would then spread its window over 128 batches. |
| A shorter deadline | Not built. It is two round trips and 25 ms, and honest leaders already miss it in a boot. |
| Leaders in random order | Not built. It makes f in a row rare, and leaves the bound. All must agree on the order with no commit to draw it from. |

**Found on the way.** A window of forgeries cost far more than the bound allows for it: see [unsigned-batch-searched-for-proof](unsigned-batch-searched-for-proof.md). That is fixed.

**Test.** `TestLiarsThatLeadInTurnDelayNoReportPastThePromise` in lab/sim shows the 652 ms, with 19 controllers.

**With no sessions.** The test was deleted, and the double wait came back. Both are mended: see [liar-holds-back-timer](liar-holds-back-timer.md).

## With one timer

The test of a lying leader and a lying home is now in lab/sim, with real agents. While the leader keeps its term no change waits past 500 ms. One that met both a home's delays and the leader's fall waited for 519 ms, at the national round trips.
That too is now within the promise, and the test demands it. [Two stalling leaders](../two-stalling-leaders.md) cost less at those distances, and no leader gives way any more. The bound is unchanged.
