# Every mirror that could not replace its trust file exited at a change of controllers

**Found by** a tester (a model), who mounted the trust file by itself, as into a container.

**Cause.** Only a mirror with an archive put off a failed save. In any other, the error ended the follower.

**Fix.** It logs the failure once, and tries again each second. The file only has to lead to one present controller.

**Relatives.** A controller outlasted the same failure while it ran, but then refused to start for it, though its log has the roster. A mirror that had left a rival history exited if it could not write either of its trust files. Agents and clients already went on.

**Test.** `TestAMirrorWithNoArchiveOutlastsTheFailureOfItsTrustFile`, `TestAnUnwritableTrustFileEndsNoController`, and `lab/cases/ops/mirror-exits-at-member-change`.
