# recovery-forgets-removed-keys

**Found by** a model tester of recoveries, by reading the fixes.

**How it showed.** After a backup, an operator's key was removed, and an on-call key was added and removed. Both old cards were then refused. The cluster was recovered from that backup, on the desk that had all the receipts.
Both cards were now taken with no objection. The on-call key drained a link, and the operator's signed a change. The draft had listed the change that admits the on-call key, with "Make it again afterwards".
It showed in 3 of 3 runs. In 2 of 2 controls, with a later backup, both were refused.

**Promise.** A removed operator's, on-call or reader's key is never listed again. **Class:** hole. It takes a signed change with the old card.

**Cause.** `EndedBy` (`internal/state/plan/revoked.go`) lists only keys that work in the kept plan, and no operator's. `Plan.Recover` sets the later rosters without `retireOperators`.

**Fix.** The order also lists removed keys that the kept plan never had, and the lineage's former operators. The recovered plan keeps each with no role.

**Test.** `TestKeysThatCameAndWentInLostChangesAreRemembered`, and `lab/cases/admitted/recovery-forgets-removed-keys`.
