# A link that is shut late can undo a repair

**Open.** Found by a model, with seed 16 of `TestNoMixtureOfDecisionsLeavesAServiceAndItsReverseApart`, once the rounds' pace had changed.

**How it shows.** A switch is told to shut its link to a doubted neighbour, and takes that decision only after the doubt has ended. A repair that was decided in between leads over the link. It stops a path that had just healed, until the shut link is reported and the next round repairs that.

**Class.** lost packets, for two commits.

**Cause.** A round is a function of its version, and that cannot show a decision which is still on its way. To the repair, the link has failed unseen.

**What changed.** Only the test. It excuses a decision that did not know of a failure, and now counts a link's shutting as one. The decision that shuts is still held to breaking nothing.
A cure would need steps that expire, and so clocks in the switches.

**Test.** `TestARepairStopsNoHealedPathThoughALinkIsShutLate`, which is expected to fail. It plants the late step.

A second model narrowed the excuse to one decision in a history.
