# apply-certified-on-one-disk

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** A power cut took six controllers during `plan apply`, which then printed "is certified". Three returned, and none had the change.

**Cause.** `attempt.step` ended as soon as any read showed that the plan had moved. A stale read is of the newest version that one controller can prove. `drain`, `undrain` and `plan withdraw` use the same code.

**Fix.** Only a fresh read decides a change's fate, and a fresh tag now always rests on [the one test of "saved"](../one-test-of-saved.md). Until then the command waits, and at its timeout says "not known to have committed".

**Test.** `TestAChangeThatOnlyAStaleVersionShowsIsNotKnownToBeSaved` in internal/cli/change.

**Cost.** With no quorum in reach, repeating an `apply` that did commit ends as unknown.
