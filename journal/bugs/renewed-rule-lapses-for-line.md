# A rule that is renewed in time lapses for a line

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A program barred a port's UDP with `hard_timeout=4`, and wrote that rule again every second. The agent ran throughout. Every 4 s the port's line passed barred packets: 53 of 15,000 in three spells, at a filter with 20,000 other rules.
With no other rules, none of 30,000 passed, as the copy was back before the cache had followed. With the agent stopped, all passed from the lapse on.

**Cause.** A line's copy inherits the rule's hard timeout (`ScreenedLine.flows` in `internal/switches/pipeline/lines.go`). A renewal leaves the wanted copy equal to the held one, so `differences` in `agent/internal/bridge/filter.go` does not write it again.
It lapses while the line's gate stays, and the frames fall to the next rule until the agent's next pass. By reading, a permit that is renewed loses frames in the same way.

**Fix.** No copy's lapse can pass a frame any more. The copy of a rule that drops has no timeout, and goes when the agent sees the rule go. That of a rule which sends the frame back keeps its timeout. Any other gives its timeout to the line's gates.
When a rule with a timeout is added again, the agent writes the derived flows that have one again, so a renewed permit loses no frame.

**Test.** The case `leaks/renewed-rule-lapses-for-line`, and `TestNoCopyOfARuleLapsesBeforeItButToLoseFrames` in agent/internal/bridge.

**Cost.** While the agent is down, a drop that has lapsed still binds lines, and a permit can outlast its rule by at most its timeout.
