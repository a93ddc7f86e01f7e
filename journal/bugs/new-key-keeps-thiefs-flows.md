# new-key-keeps-thiefs-flows

**Open.** Admitted by the builder (a model) of [the mark for a twin's flows](new-key-clears-twins-flows.md).

**How it shows.** A stolen key is replaced while the true agent is dead. The thief's flows are shown with no doubt until the new agent's survey, and forwarding takes them for the switch's.

**Cause.** Only the end of a contest sets `Inherited`. Forwarding misses the mark even then: `View.Restored` leaves it out, and `index.restored` asks only in a cluster that has been recovered.

**A fix to try.** Set the mark at each new key, and heed it in forwarding. It was not tried. It changes what a block does, so it needs a new version of the rules, and the same change in the history checker.

**Test.** `TestAThiefsFlowsAreInDoubtOnceItsKeyIsReplaced`.
