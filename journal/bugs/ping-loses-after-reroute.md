# A running ping lost everything after a drain

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** The service left a drained link, which was then pulled. The running ping lost every later probe, and a new one none.

**Cause.** The way back was read once.

**Fix.** [The egress is asked](../judging-the-way-there.md) when no answer comes. After such a probe the path is read again.

**Test.** `TestTheLastSwitchSaysWhetherAProbeArrived`, and `lab/cases/answers/ping-loses-after-reroute`.
