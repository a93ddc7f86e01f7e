# superseded-changes-not-listed

**Found by** a tester (a model), on real controllers.

**How it showed.** A draft with `--supersede` lost the revocation of a stolen switch, made in the rival epoch. The desk had its receipt, and the draft did not list it.

**Cause.** A rival's receipts were dropped, so that they would not lead the draft into that history.

**Fix.** They are set apart, and each counts as lost. So the switch also [stays revoked](recovery-revives-removed-key.md).

**Test.** `TestASupersededRivalsChangesAreListedAsLost`, and the case of this name.
