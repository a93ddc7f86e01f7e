# leftover-seal-halts-survivor

**Found by** a tester (a model), on real controllers.

**How it showed.** A sealed survivor learned of the new epoch from its peers, and voted. After a change of operators, a plain restart halted it for good.

**Cause.** A start removed the seal by the newest roster's terms, which any later change clears.

**Fix.** A promise is spent once the folder's newest recovery has reached the order's epoch. That is worked out whenever the seal is read, so no way into the epoch has to remember it.

**Test.** `TestASealOfEitherFormatGoesWithTheNewsOfItsEpoch`, and the case of this name.
