# gate-inherited-without-quorum

**Found by** the tester of Open vSwitch (a model).

**How it showed.** An agent restarted with no quorum, and then a cable was moved to a host. The gate stayed, though the agent saw the light go.

**Cause.** The agent told its driver nothing until it had read the plan, which took a boot.

**Fix.** It gives the first list in its first turn, from the gates that it finds, and shuts each as its bond ends. Greetings keep the others, however long the quorum is away. See [bonds.md](../bonds.md).

**Test.** `TestAnInheritedGateShutsWithNoQuorum` and `TestOrderlyRestartsShutNothingWithOrWithoutAQuorum` in internal/switches/reporter.

**Cost.** With no quorum, a restart at either end of a link to an earlier release's agent can shut that gate after 10 s, as that agent gives no greeting.
