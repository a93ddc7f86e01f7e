# new-key-keeps-thiefs-flows

**Found by** the builder (a model) of [the mark for a twin's flows](new-key-clears-twins-flows.md).

**How it showed.** A stolen key was replaced while the true agent was dead. The thief's flows were shown with no doubt until the new agent's survey.

**Cause.** Only the end of a contest set `Inherited`, and `View.Restored` left that mark out.

**Fix.** Under the third rules every new key sets it, and `View.Restored` has it.

**Cost.** After a routine change of key, too, the switch is `restored` until its agent has restarted and been surveyed.

**Test.** `TestAThiefsFlowsAreInDoubtOnceItsKeyIsReplaced`.
