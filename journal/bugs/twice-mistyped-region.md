# twice-mistyped-region

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** Two switches had `eastern` for `east`. `init` founded the cluster, and routes to them missed the firewall.

**Cause.** The check took a region for meant once two switches had it.

**Fix.** Where there are policies, a row must name each new region. See [dangling names](../dangling-names.md).

**Test.** `TestARegionThatRightlyHasNoPolicyNeedsARowAndNoForce`, `TestTheFirstPolicyAsksAboutTheRegionsThatItLeavesOut`, and the case.
