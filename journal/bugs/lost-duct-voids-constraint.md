# lost-duct-voids-constraint

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A folder with no `duct` column cleared all ducts. The preview said that no service moves, and one then took the link that it was to avoid.

**Cause.** Names were checked only when their service was edited, and an unknown duct had no links to avoid.

**Fix.** A missing column keeps the ducts, as does `--unwire` with `--wire` of the same ports. A change may leave no name of the operators' services dangling, and the preview names any other service that it leaves so. See [dangling names](../dangling-names.md).

**Test.** `TestNoChangeTakesAwayWhatAServiceOfTheOperatorsNames`, `TestAChangeThatLeavesANameDanglingIsNotAdmittedAndStillReplays`, and the case.
