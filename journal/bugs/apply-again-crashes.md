# apply-again-crashes

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A change enrolled a switch, and an application put a service to it. A second `apply` of the change panicked.

**Cause.** `newlyBound` looked up today's services in the plan from before the change.

**Fix.** A service whose end a plan lacks is under none of its policies.

**Test.** `TestApplyingAnEnrolmentAgainBearsAServiceAtTheNewSwitch`, and the case.
