# A trial of recoveries from the desk, on the controllers' side

A model that had written none of it read the controllers' steps, the rules that void an order, and the expiry and withdrawal of changes. It turned each doubt into a test on replicas or on real processes, and saw each fail before the fix.

**What did not hold.**

| Promise | Bug |
|---|---|
| A sealed survivor casts no vote | [sealed-controller-votes-again](bugs/sealed-controller-votes-again.md) |
| A version from before the first block voids an order, however late it is shown | [restart-forgets-first-block](bugs/restart-forgets-first-block.md) |
| A withdrawal lifts the seals, or is too late | [late-withdrawal-splits-survivors](bugs/late-withdrawal-splits-survivors.md) |
| No single key stops a controller | [superseded-order-restarts-controllers](bugs/superseded-order-restarts-controllers.md), [reader-holds-up-recovery](bugs/reader-holds-up-recovery.md) |
| A controller by itself only adds readers, or raises the latency | [controller-submits-lower-rate](bugs/controller-submits-lower-rate.md) |
| No recovered view is fresh before a switch is back | [recovered-view-fresh-early](bugs/recovered-view-fresh-early.md), still open |

**What held, on real processes.** An order that stopped between its seals and its entries was finished by `apply`. `--supersede` moved one controller out of a half-applied order, and two that were sealed for it, into the next.

**What held, by reading and the existing tests.** Only `Plan.Admit` judges expiry and withdrawal, and no replay calls it. A withdrawal does not bind its signer's removal, and one operator can void at most 16 pending submissions by moving the plan's hash.
A controller's key is no reader's, so it cannot sign a submission.

**Tests that were too lax.** The simulator's oracle excused halts in every scene that used the helper `recovered`, even where nobody may halt. Each scene now excuses them only while it expects one.
The checker called a withdrawal a violation, and passed a withdrawn or expired change. It now models all three, but not the reader's submission.

**Not tried.** Power cuts within a step, beyond the one state that a cut withdrawal leaves. A view of full size, where two desks at once hold two more copies. Clocks that are far apart.
A lying leader among the survivors, which may be able to void a draft by proposing once more; the recovery by hand seals first, and is not open to that.
