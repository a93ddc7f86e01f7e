# turn-into-swept-rule

**Found by** the fixer of the forwarding rules (a model), by running `TestMovingAPathLosesNoPacket` with 8,000 seeds in place of 30. It was not seen on real bridges.

**How it showed.** In 2 seeds a packet met no flow, and in 2 on the release before. Nothing looped or missed a firewall, and the next rounds mend the path.

**Cause.** A broken path is mended twice within one switch's delay, in different ways. The first turn leaves out a stretch of the path, and
the second, decided from a view that still shows that stretch, comes back into it. If the service's sweep falls between their reports, it removes the stretch.
The sweep spares all that a rule of the new colour leads to, so this takes a second turn with no rule of its own: one that goes straight back into the path, as over a parallel link.

**Fix.** In the second before the sweep, such a detour goes on for one more stop, unless its target has the new colour. It then has a rule of the new colour, which is
reported before the turn is decided, and which keeps the rest of the stretch.

**Test.** `TestASecondTurnFindsTheRulesThatTheFirstLeft` in internal/controller/forwarding, which fails at one of its 128 moments on the code before. It now lets other switches
install what a turn waits for, and checks a packet after each turn. Of the 8,000 seeds, one lost a packet just before the fix, and none with it.

**Cost.** In that second, a mend that took one change takes two, and one more commit. That is 25 ticks of a cycle of 64, or of 500 with 10,000 services.

**Tried, and wrong guesses.** Another seed of the same run had another cause, fixed earlier: a new label's salt could equal that of a spare rule into which a turn was on its way, and replace it.
The first attempt took it that the sweep must know how long a rule has been off the path, which a round cannot, and gave up. Waiting until the path's
switches have been quiet for a second would never sweep on a busy one. A mark written into each rule one cycle before its removal would do, at twice the writes and a new form of rule.
Putting off the sweep while the path has a rule of the new colour would never sweep a path that has both colours.
