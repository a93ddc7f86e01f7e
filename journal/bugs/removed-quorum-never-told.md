# removed-quorum-never-told

**Found by** a model tester of recoveries.

**How it showed.** An order replaced all seven, and an operator was added afterwards. The old seven returned, stayed fresh and gave receipts.

**Cause.** They knew no new member, and the new members called them only during the order's own epoch.

**Fix.** Members call those that any order has removed, in every later epoch.

**Test.** `TestThoseThatAnOrderRemovedAreStillCalledInLaterEpochs` in internal/controller; `lab/cases/admitted/removed-quorum-never-told`.
