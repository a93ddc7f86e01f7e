# hand-seal-lifted-by-earlier-order

**Found by** a tester (a model), on real controllers.

**How it showed.** Two survivors were sealed for one order, and then by hand for a second, which began elsewhere. They still started. Withdrawing the first let them vote, and the old epoch was fresh without a saved drain.

**Cause.** A seal was one token, and sealing by hand kept the one that was there.

**Fix.** A seal has a pledge for each recovery. Each is lifted by itself, and a folder votes only when none is left.

**Test.** `TestAWithdrawalLeavesTheSealOfAnotherRecovery`, and the case of this name.
