# Ping said that a sound service lost everything

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Of two parallel links the first was too narrow for services. Every ping lost all.

**Cause.** The answers took the first link that was up, whatever its gates.

**Fix.** [The egress is asked](../judging-the-way-there.md) when no answer comes. The round trip is unknown there.

**Test.** `TestTheLastSwitchSaysWhetherAProbeArrived`, and `lab/cases/answers/ping-returns-by-shut-link`.
