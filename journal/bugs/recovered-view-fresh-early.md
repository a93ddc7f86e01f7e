# recovered-view-fresh-early

**Open.** It is what is left of [rival-epoch-low-threshold](rival-epoch-low-threshold.md).

**How it shows.** A recovered epoch is fresh from its first block. Its links are as they were before the loss until their switches report, so a fresh route can cross one that was cut meanwhile. That is usually seconds.
It has no end if the switches follow a rival list of controllers and reach none of the order's, since nobody can then show the rival. The switches count as silent after 90 s.

**Cause.** Fresh means that a quorum is in touch. It says nothing of the switches.

**A fix to try.** Tag reads stale while the view has switches that reported before the recovery, and none has since. Writes must stay open, and `plan apply` must work on such a view, or operators who have lost the switches' keys too could not enrol new ones.
One stolen switch's key would end the wait, so a share of the switches may be the better rule. It was not built.

**Test.** `TestARecoveredViewIsStaleUntilASwitchIsBack`, marked as known.
