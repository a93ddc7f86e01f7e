# idle-rule-lapses-under-line

**Found by** a model, as a tester who wrote none of the code. In 17bc9f12 such a rule never bound a line at all.

**How it showed.** The ingress filter barred some of a port's packets, with `idle_timeout=8`. The port's line sent 50 of them a second. The rule expired all the same, and 20 of 20 then arrived. With an IP service it stayed.

**Cause.** A line's frames match only the rule's copy. The rule itself is idle, and the agent removes the copy when it has expired. A rule that passes packets would lapse in the same way, and stop the line.

**Fix.** The copy of a rule that drops hands a clone of the frame, with the port's address, to the rule itself, which so counts it. The clone has no ticket. A rule with actions cannot be touched that way, as they would be done twice: with an idle timeout it still lapses under a line's traffic, and the next rule then judges the line.

**Test.** The case `leaks/idle-rule-lapses-under-line`. `TestARuleForUntaggedFramesIsCopiedAndCountsALinesDrops` in agent/internal/bridge.

**Cost.** None that was measured.
