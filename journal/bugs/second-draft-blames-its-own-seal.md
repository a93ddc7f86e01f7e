# second-draft-blames-its-own-seal

**Found by** a tester (a model), on real controllers. It is a relative of [late-survivor-locked-out](late-survivor-locked-out.md).

**How it showed.** Four survivors were sealed by hand. The order was applied to c4 alone, which did not put it in force. It then expired, and `recover apply` said "draft it again". All four were unsealed, with no objection, and sealed for a second recovery.
That draft refused: c4 "is also sealed by hand for recovery NAME", where NAME was the second recovery's own. Its advice, to unseal that and seal again, gave the same refusal.
With `--accept-loss` the cluster came back, but c4 could not enter: "it has another roster for epoch 2". Once started, it halted, saying that only another recovery ends this. In the run whose log was read, it first blamed honest peers for bad signatures.
It showed in 3 of 3 runs. In 2 of 2 controls the first order was applied to nobody, and all seven voted.

The manual allows `unseal --abandon` only before an order is applied anywhere, but gives no other way once it has expired. In one run `--accept-loss --supersede first/trust` brought all seven back. No message suggests that.

**Promise.** P182: three honest survivors need no accepted loss. P186: an abandoned order misleads nobody. P28: honest input is no offence. **Class:** hang.

**Cause.** `heedOrders` (`internal/rescue/force.go`) blanks the `Seal` of a folder that has entered an unproved order. `doubtPledges` then compares each pledge's token with that blank, and takes the present seal for another's.
The second order neither supersedes the first nor skips its epoch's number, so `Order.after` refuses c4's folder.

**Fixed in part** (another model). The draft no longer takes its own seal for another's, so three survivors need no accepted loss. `TestAFolderThatEnteredAnUnprovedOrderCostsASecondDraftNoLoss` shows that.

**The rest** (a third model). c4 still could not enter the second order. To supersede whatever order a folder claims was not built: any liar can make that claim, and superseding takes an accepted loss.
The folder now decides by itself, in `Order.outdates`. It leaves an order if it has cast no vote there, holds no decision of it, and is no survivor of the new one. Neither order then rests on it.
It moves only to a later order, so it cannot return to one whose votes it has dropped. If the first order kept a version that the second lacks, it takes `--accept-loss`.

**Limit.** That works on the stopped folder only, which is how it entered the first order. A controller that runs refuses the desk's second order, as before.

**Tests.** internal/rescue/outdated_test.go, with a power cut at each write. `lab/cases/admitted/second-draft-blames-its-own-seal` was right 5 times of 5, and so was its control.
