# recovery-hides-lost-writes

Admitted by the builder (a model) of [the desk's receipts](recovery-drops-plan-changes.md).

**How it showed.** After `--accept-loss`, the convictions and the applications' writes in the lost versions were gone, and nothing named them, though a mirror in the desk's reach held them.

**Cause.** A draft took only a certificate from a mirror. A desk keeps receipts of plan changes alone.

**Fix.** A draft fetches the mirror's view, piece by piece, against that certificate. If the mirror was named, the view is evidence, and the order keeps it. For the default mirror the draft lists each conviction and service that it
would lose, and says how to keep them. It does not take that view unasked, since the operators choose the evidence in order to go back, or to keep one branch of a fork.

**What is left.** What no party in reach holds cannot be named: a run in which it was never written leaves the desk with the same bytes. That is in the threat model. The order gives the span that it loses, and each application knows its own receipts' versions.
I did not take exported proofs as evidence: whoever holds one knows the liar's name, and can remove it.

**Test.** `TestANamedMirrorBringsTheConvictionThatTheDisksLack`. It replaces a test that wanted the conviction back from the certificate alone, which holds only a hash.
