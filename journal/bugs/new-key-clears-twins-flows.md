# new-key-clears-twins-flows

**Found by** a tester (a model).

**How it showed.** A contested switch got a new key. The mark went with the old key, so the view showed the twin's flows with no doubt until the new agent had surveyed them.

**Cause.** One mark stood for two things: that the key has two holders, and that the flows may be the other's. A new key ends only the first.

**Fix.** The end of a contest leaves a mark, `Inherited`, in the stream's record. Readers see it as `restored`, and the agent ends it with the observation that ends a recovery's doubt.
Only a contest leads to it, and no released block holds one, so stored roots stay as they were.

**Not taken.** Clearing `Surveyed` alone does nothing before a first recovery. Keeping `Contested` until the survey would refuse a contest of the new key meanwhile.

**Limits.** Forwarding ignores the mark, and uses the switch as soon as its links are usable. A key that is replaced without a contest leaves no mark.

**Test.** `TestATwinsFlowsAreInDoubtUntilTheSurveyUnderANewKey` in internal/switches/reporter, and `TestCheckerAgreesOnContestedSwitches` in lab/check.
