# A dead bridge answered pings

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A line within one switch showed no loss while `ovs-vswitchd` was dead.

**Cause.** Such a probe never leaves the agent, which went by the rules that it had last reported.

**Fix.** The driver has no rule for a probe while it has no connection to the bridge.

**Test.** `lab/cases/answers/ping-answers-for-dead-bridge`.
