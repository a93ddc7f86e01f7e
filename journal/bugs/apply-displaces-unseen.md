# apply-displaces-unseen

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** An application saved a service while an overlapping one of the operators' waited for signatures. `apply` displaced it with no word.

**Cause.** `CheckPreview` compared only lost routes and switches cut off.

**Fix.** `Effect.harms` lists every kind of harm, and `apply` objects to any that the signers' preview lacked. See [consent](../consent.md).

**Test.** `TestApplyObjectsToEachKindOfHarmThatItsSignersDidNotSee`, and the case.
