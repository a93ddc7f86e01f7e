# twin-agent-unmarked

**Found by** a reviewer (a model), on real controllers and agents.

**How it showed.** A second agent with a switch's key booted again and again. 12 of 15 fresh listings gave its table as the switch's, and only the real agent's log said anything.

**Cause.** All that an agent could say was in its stream, which the twin's next boot ends.

**Fix.** Either holder can contest the key, outside the stream. See [contested-keys.md](../contested-keys.md).

**Tests.** `TestContestedSwitchIsRoutedRoundUntilItHasANewKey` in internal/state/view; `TestAgentContestsItsKeyOnceItSeesATwin` and `TestCrashLoopAndRecoveryContestNoKey` in internal/switches/reporter; `TestAThiefCannotSilenceASwitchUnmarked` in lab/sim.

**What is left.** A thief of a switch whose own agent is dead has nobody to contest it.
