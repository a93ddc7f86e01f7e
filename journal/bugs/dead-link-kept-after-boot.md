# dead-link-kept-after-boot

**Found by** the tester of the plan and the operator's tools (a model).

**How it showed.** An agent restarted, and found a spare where its neighbour had been. The last boot's up stayed in the view.

**Cause.** An old up was taken back only if keep-alives failed, and the spare answered those. Its offer was repeated for ever.

**Fix.** A lit port starts with an inherited bond that has 10 s. A port whose bond has ended, or is with another far end than its record names, reports a down and goes on offering. With light alone the 10 s count from the survey. See [bonds.md](../bonds.md).

**Test.** `TestAnOldLinkEndsIfAStrangerAnswersAfterARestart` and `TestWithLightAloneAnUnansweredOfferEndsAnOldLink` in internal/switches/reporter.

**Cost.** With light alone, a link goes down if its other agent stays away for 10 s after this one's boot. `TestSupersededLinkUpIsNotCertified` relied on such a link staying up. It now expects it down, and checks every version for the superseded cost.

**Wrong turns.** Taking back the old up certified a waiting repair: see retraction-certifies-repair.md.
