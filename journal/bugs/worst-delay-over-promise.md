# worst-delay-over-promise

**Found by** the reader of the promises (a model), from [the protocol's own bound](../../docs/protocol.md#the-worst-delay) of 780 ms, and from windows of 504 to 548 ms in storms.

**How it showed.** With 19 controllers, six liars that lead in turn and send no cuts hold a report for 652 ms in the simulator. With seven I could not pass 500 ms there. I had both liars void an opening and fill their windows with forgeries,
at 144 combinations of moments and places in the roster, and the longest wait was 284 ms. The simulator's switches send to all their homes at once, so a lying home's 120 to 240 ms comes on top, and its computing is nearly free.

**Cause.** A liar that leads cannot be told from a slow network until its deadline has passed, so f in a row cost f deadlines and f changes of leader. The other terms of the bound add to that.

**Open.** I considered these, and built none:

| Change | Why not |
|---|---|
| A shorter deadline | It is two round trips and 25 ms. Honest leaders already miss it in a boot. |
| Leaders in random order | It makes f in a row rare, and leaves the bound. All must agree on the order with no commit to draw it from. |
| Drop a batch at its first forgery, which takes 200 ms off the bound | Voters skip the signatures of reports that their heads have passed, so they would find different forgeries, and make different blocks. |

**Found on the way.** A window of forgeries cost far more than the bound allows for it: see [unsigned-batch-searched-for-proof](unsigned-batch-searched-for-proof.md). That is fixed.

**Test.** `TestLiarsThatLeadInTurnDelayNoReportPastThePromise` in lab/sim is expected to fail. No test shows the bug with seven controllers.
