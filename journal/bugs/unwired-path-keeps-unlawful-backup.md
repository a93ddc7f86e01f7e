# A path that has lost a link to the plan keeps a forbidden backup

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A path's last link was unwired and its first was cut. The backup in use was then found to lie in the duct that the service avoided, and went on taking its packets.

**Cause.** A leg that did not lead to its end gave no crossings, so its backups were checked by nothing.

**Fix.** A constrained leg is followed as far as it leads, and its backups up to there are checked as any other. One that goes round the lost link is removed at once, since nobody can follow it.

**Rejected.** Removing such a chain at once is simpler, but needs its first switch to answer, and loses the ingress rule's memory of retired chains.

**Cost.** Such a path keeps its room on the links before the lost one, as one with a cut link does.

**Tests.** `TestAPathThatHasLostALinkToThePlanTakesNoForbiddenBackup` in internal/controller/paths, and the case.
