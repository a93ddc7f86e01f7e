# late-survivor-locked-out

**Found by** a tester (a model), by reading, and then on real controllers.

**How it showed.** Four survivors were sealed by hand. The order was applied to three, and the cluster went on. The fourth was reached after the order's expiry, which is a day by default and was 20 s here.
`recover apply` refused, also with `--force --accept-loss`, and said "draft it again". A sealed folder does not start, so the only command left was `recover unseal --abandon`. That said "c7 may vote again".
The controller then refused the running cluster's order as void, and stayed stale in the old epoch. It logged "stop the controllers that have applied it" dozens of times a second, and `status` gave only "probing".
It showed in 3 of 3 runs. In 2 of 2 controls, before the expiry, it voted.

**Promise.** P40: a controller catches up "however long it was away". P190: a folder sealed by hand starts after `apply` or `unseal --abandon`. **Class:** hang. The log's advice would stop a sound cluster. Erasing the folder should work, but nothing says so.

**Cause.** `applyCommand` (`internal/cli/repair/recover.go`) calls `CheckTime` for every folder, and takes no proof that the order is in force. A running survivor's seal stands for that check, and one by hand does not.
`Abandon` then raises the vote counter, so `Lineage.Binds` (`internal/signed/cert/order.go`) calls the order void for good, though it has certified blocks and the survivor has cast no vote.

**Fix** (another model). Expiry keeps an abandoned order from beginning, so it has no point once the order has a certified block. `recover apply` takes that proof from the controller's trust file, or a reader's, and says how to bring it.
An unsealed survivor still refuses the order, since its folder does not show that it cast no vote. It now logs that once, and names the way out.

**Test.** `TestALateSurvivorEntersAnExpiredOrderThatHasBegun`, and `lab/cases/admitted/late-survivor-locked-out`.
