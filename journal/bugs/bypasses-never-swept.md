# bypasses-never-swept

**How it shows.** Flows of bypasses that nothing needs stay in the switches, in two cases. After block time is set back, they stay for as long as the step was. And a bypass that has lost a rule stays for good if a change of ducts has made its link a spur; so do all unused rules of its ring.

**Cause.** The planner took dates in the future for young ones. It removed a bypass in its link's own duct, but could not follow one past a missing rule to see that duct. A ring is not swept while any of its protections lacks a rule.

**Fix.** A date ahead of block time counts as old, as it does for services. A protection that lacks a rule is unneeded once its link is up and is a spur.

**Test.** `TestBypassesAreRemovedAfterBlockTimeIsSetBack` and `TestABypassThatLacksARuleIsRemovedOnceItsLinkIsASpur` in internal/controller/forwarding. One seed in 100 of `TestTurmoilLeavesTheStatusTrueAndNothingUndone` found the second.
