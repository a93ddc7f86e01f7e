# second-draft-ignores-hand-seals

**Found by** a model tester of recoveries, by reading the fixes.

**How it showed.** Four survivors were sealed by hand. Two entered the order, and saved a drain with three new controllers. Those five went out of reach. The other two, still sealed, were sealed for a second recovery with c1, which had come back.
The draft said "No saved update is lost". Its signers needed `--force`, which the manual advises for an order that has expired. The second epoch was fresh without the drain.
It showed in 3 of 3 runs. In 2 of 2 controls, where c6 gave its evidence too, the draft went on from the first order's epoch.

**Promise.** Without `--accept-loss`, a draft refuses if survivors are sealed for another order, which may be in force. **Class:** loss.

**Cause.** `doubtPledges` (`internal/rescue/force.go`) and `checkAlone` (`internal/rescue/pledge.go`) skip each pledge that is not `Promised`. A seal by hand has only a name and a token, though the evidence carries it.

**Fix.** A survivor that is still sealed by hand for another recovery is a doubt. Such a seal does not know its order, so nothing can show that ruled out. The cost is an `unseal` before a second try, and a liar can raise the doubt, which names it.

**Test.** `TestADraftDoubtsAnEarlierSealByHand`, and `lab/cases/admitted/second-draft-ignores-hand-seals`.
