# abandoned-order-erases-policy

**Found by** a reviewer (a model), on real controllers. It was an admitted limit of [abandoned-order-stops-controllers](abandoned-order-stops-controllers.md).

**How it showed.** An order that accepted a loss was abandoned on one of its two survivors, and the old cluster certified a policy. The other survivor and five newcomers then applied the order. Readers followed them, and the policy was gone, though it was later than the loss
that had been signed. `backup` refused the removed controllers' folders, which held it.

**Cause.** Only the controllers that an order kept held it to its time, and the one that knew had not applied it. Nobody asked the old controllers. An order also had no end.

**Fix.** New members ask all the old ones before their first vote, and a version after the signed loss halts them: see [voiding an order](../voiding-an-order.md). An order expires. `backup` saves a superseded folder as it was before it heard of the order.
This replaces the first half of the fix of [returned-sites-split-cluster](returned-sites-split-cluster.md), for sites that return before the first block.

**What is left.** What an old quorum certifies after the new epoch's first block is lost, as is anything that it certified while cut off from every new member, and that no switch or desk shows in time. `backup` does not list the plan's lost changes; `plan export --backup` gives that plan.

**Tests.** `TestNewMembersAskTheOldOnesBeforeTheyVote` on real programs, `TestAnOrderThatTheOldClusterHasOvertakenNeverBegins` in the simulator, `TestAnOrderExpires` and `TestASupersededFolderIsBackedUpAsItWas`. `spec/order.pml` fails with `WEAK_NO_CANVASS`.
