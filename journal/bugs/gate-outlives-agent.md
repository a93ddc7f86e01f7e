# gate-outlives-agent

**Found by** a review of the last release (a model), on real bridges. The manual admitted it as a limit.

**How it showed.** An agent was killed, and a link's cable was moved to a host. 20 of 20 labelled packets arrived without passing the firewall, still after 12 s. With no quorum a restarted agent also believed any greeter.

**Cause.** A gate went by its port alone, and only its lease ended it.

**Fix.** [Tokens](../link-tokens.md). That also ends `agents-restart-in-turns`: no gate lapses, and gates return with no quorum.

**Tests.** `TestAHostThatTakesADeadAgentsLinkGetsNothingIn` and `TestBridgesGoOnForwardingWithNoAgents` in lab/ovs, gates_test.go in agent/ovs, and tokens_test.go in the reporter. Those fail if a token is kept through a failure, sent in clear or reported,
or if any greeter is believed.

**Cost.** One flow for each link, and one look-up in the slow path. A delivered packet no longer has its sender's source MAC address.
