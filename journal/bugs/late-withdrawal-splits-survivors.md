# late-withdrawal-splits-survivors

**Found by** a tester (a model), by reading, and then shown on real controllers.

**How it showed.** All survivors had promised, and one had entered the order. `recover withdraw` failed at that one, but lifted the others' seals all the same. The survivors were then in two epochs, and the rest could never follow the order.
Had the lost site come back, each epoch could have had a quorum. The order's folder was marked as withdrawn too, so `apply` could not be finished.

Two more withdrawals left a controller sealed, and halted, until somebody went to its machine:

- the old cluster had changed its members meanwhile, so the order no longer joined with the controller's lineage;
- the controller had died between counting the withdrawal as a vote and lifting the seal. The next try took that for a finished withdrawal, and said that it might vote again.

**Cause.** Each survivor judged a withdrawal alone, and by its votes and lineage rather than by its seal.

**Fix.** The desk first asks every survivor whether it has entered, without showing the withdrawal. It goes on only if none has, and, once all have promised, only if all answer. `--force` overrules that, so a liar or a dead survivor has no veto.
A controller that is sealed for the very order always lets it be withdrawn, unless it has entered it.

**What is left.** The question is the desk's care, and no rule of the controllers: a signer who also has a reader's key can still withdraw at only some survivors. So can a desk that races another's `apply`.
If both epochs then certify, a witness of the old one halts the new, or makes it page. A rule would need signed answers from every survivor, and would give each a veto on the old cluster's return.

**Tests.** `TestAnOrderThatOneSurvivorHasEnteredIsWithdrawnAtNone`, `TestASealIsLiftedAfterTheOldClusterHasChangedItsMembers` and `TestAWithdrawalThatWasCutShortIsFinished`.
