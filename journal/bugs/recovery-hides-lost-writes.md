# recovery-hides-lost-writes

**Open.** Admitted by the builder (a model) of [the desk's receipts](recovery-drops-plan-changes.md).

**How it shows.** After `--accept-loss`, the convictions and the applications' writes in the lost versions are gone, and nothing names them. A convicted liar that the order keeps may lead again.

**Cause.** A desk keeps receipts of plan changes alone. An archive carries all of them over, if there is one and it is given to the draft.

**A fix to try.** Take exported proofs as evidence, and refuse to keep a controller that they convict. Have an application send again what a recovery gave up. Neither was tried.

**Test.** `TestAConvictionOutlastsARecoveryThatLosesItsVersion` shows the conviction's half.
