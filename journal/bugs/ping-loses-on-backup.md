# Ping said that a service on its backup lost everything

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** With no quorum and a link cut, all packets arrived, and ping said 100% lost.

**Cause.** The answers went back over the dead link, where no backup is laid for them.

**Fix.** [The egress is asked](../judging-the-way-there.md) when no answer comes.

**Test.** `TestTheLastSwitchSaysWhetherAProbeArrived`, and `lab/cases/answers/ping-loses-on-backup`.
