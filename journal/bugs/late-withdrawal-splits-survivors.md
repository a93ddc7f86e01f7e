# late-withdrawal-splits-survivors

**Found by** a tester (a model), by reading, and then shown on real controllers.

**How it showed.** All survivors had promised, and one had entered the order. `recover withdraw` failed at that one, but lifted the others' seals all the same. The survivors were then in two epochs, and the rest could never follow the order.
Had the lost site come back, each epoch could have had a quorum. The order's folder was marked as withdrawn too, so `apply` could not be finished.

Two more withdrawals left a controller sealed, and halted, until somebody went to its machine:

- the old cluster had changed its members meanwhile, so the order no longer joined with the controller's lineage;
- the controller had died between counting the withdrawal as a vote and lifting the seal. The next try took that for a finished withdrawal, and said that it might vote again.

**Cause.** Each survivor judged a withdrawal alone, and by its votes and lineage rather than by its seal.

**First fix.** The desk asked every survivor whether it had entered, and went on only if none had. That bound nobody, so a [race](withdrawal-races-apply.md) or an [older copy of the folder](signers-copy-withdraws-entered-order.md) still split them.

**Fix.** A seal is lifted only by [the survivors' signed renunciations](../deciding-an-order.md).

**Tests.** `TestAnOrderThatOneSurvivorHasEnteredIsWithdrawnAtNone`, `TestASealIsLiftedAfterTheOldClusterHasChangedItsMembers` and `TestAWithdrawalThatWasCutShortIsFinished`.
