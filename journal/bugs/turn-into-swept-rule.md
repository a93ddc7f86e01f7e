# turn-into-swept-rule

**Found by** the fixer of the forwarding rules (a model), by running `TestMovingAPathLosesNoPacket` with 8,000 seeds in place of 30. It was not seen on real bridges.

**How it showed.** In 2 seeds a packet met no flow, and in 2 on the release before. Nothing looped or missed a firewall, and the next rounds mend the path.

**Cause,** in the one seed of those that was traced. A broken path is mended twice within one switch's delay, in different ways. The first turn leaves out a stretch of the path, and
the second, decided from a view that still shows that stretch, comes back into it. If the service's sweep falls between their reports, it removes the stretch.
Colours protect only the rules that a turn adds, not the old ones that it rejoins.

**Test.** `TestASecondTurnFindsTheRulesThatTheFirstLeft` in internal/controller/forwarding.

**Tried.** Another seed of the same run had another cause, which is fixed: a new label's salt could equal that of a spare rule into which a turn was on its way, and replace it.
For this one the sweep would have to know how long a rule has been off the path, and a round knows only its version. Waiting until the path's
switches have been quiet for a second would never sweep on a busy one. A mark written into each rule one cycle before its removal would do, at twice the writes and a new form of rule.

**Open.**
