# Old and new controllers undo each other's rule, and an overbooking never ends

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** With four controllers upgraded and three not, a cut put two services of 60M on a link of 100M. Either release alone stops the newcomer after 30 s. Here the link was still at 120% after 55 s,
and the ingress had sent 75 to 150 reports, where it otherwise sends 6. No packet was lost to the rewriting. It ends when the link returns, and should when one release has fewer than three controllers.

**Cause.** The new controllers mark an ingress rule that overbooks (`book.police`), and the old ones clear the mark. Each group has *f*+1 signatures, so the switch takes both in turn.
Under rules 4 both date a service's arrival by its rule, so it has always just come.

**Fix** (a model). No rule gets the mark before rules 5, which only upgraded controllers know.

**Cost.** Until the upgrade is finalized, a service that overbooks has no precedence for room that comes free, as in the last release.

**Test.** `TestUntilTheUpgradeIsFinalNoRuleSaysThatItOverbooksAndThatIsUndone`, and the case `placement/mixed-controllers-keep-overbooking`.
