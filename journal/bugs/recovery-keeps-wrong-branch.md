# recovery-keeps-wrong-branch

**Found by** a tester of the promises (a model), on seven real controllers.

**How it showed.** dc1 was rebooted on snapshots and wrongly vouched for, the log forked, and all seven halted. `recover draft` took the old disks' branch, and said that it lost the certified firewall policy.
It advised a draft from every survivor, though the two that held the policy had given their evidence. Only a recovery by hand could have kept it.

**Cause.** The draft takes the highest lock. A restart begins a new term, so that is nearly always on the branch of the old disks.

**Fix** (a model). If the highest lock lacks changes of the plan that have receipts, the draft takes the lock that lacks the fewest. Switches report again whatever else a branch held. It is still a loss that the operators must accept.

**Test.** `TestAfterAForkTheBranchWithTheReceiptedChangeIsKept` in internal/rescue. The real programs then recovered from the fork with the policy, and their switches saved reports again.
