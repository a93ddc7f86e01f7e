# bridge-restart-without-agent

**Found by** the tester of Open vSwitch (a model).

**How it showed.** A bridge restarted with its agent dead, and so had no fence. Its neighbour went on taking labels from its hosts.

**Cause.** That of gate-outlives-dead-link.md.

**Fix.** The same: the gate shuts when the dead agent's keep-alives stop.

**Test.** `TestAGateShutsWithTheKeepAlives` in internal/switches/reporter.

**Cost.** The same. If the bridge restarts within the 10 s that an orderly stop asks for, the neighbour's gate stays for the rest of them. I see no way to tell that from a plain restart of the agent, which must lose no packet.
