# gate-for-stranger

**Found by** the tester of Open vSwitch (a model).

**How it showed.** While an agent was stopped, its cable was moved to a switch that was not enrolled. The agent came back and kept the gate for good.

**Cause.** The port's own old certified up counted as a handshake for as long as anything answered the unsigned keep-alives.

**Fix.** An inherited gate lasts 10 s. Beyond that it needs greetings, which only an end that has held the link gives, and which must be by the recorded neighbour's key once the agent has booted. See [bonds.md](../bonds.md).

**Test.** `TestAnOldLinkEndsIfAStrangerAnswersAfterARestart` and `TestRandomCabling` in internal/switches/reporter. Both fail if any greeter will do.

**Cost.** A signature and a check for each link at a restart. A stranger that fences can still have the gate for those 10 s, as can a silent host.
