# A service is called down while it carries

**Found by** a model, in [trying to break source routes](../testing-source-routes.md).

**How it showed.** The agent of a service's first or last switch was dead. Its bridge forwarded and every packet arrived, but `service status` said `down` and `link_down`.

**Class.** a wrong answer.

**Cause.** Only agents keep a link up, so the neighbours report it down, and keep their gates open on the bridge's echoes. Gates were once flows in the view. Since source routing nothing there told a dead agent from a dead switch.

**Fix.** A neighbour whose last two echoes came with no frame of the far agent reports the condition `no_agent` for that port. Readers take such a link for one that carries, and show its services as `unprotected` with that reason.
The deriver still takes it for down, since paths should leave a switch that can take no more rules.

Calling these services `unknown` would have needed no report, but then every dead switch's services would be unknown too.

**What is left.** A link between two dead agents has no witness, and counts as it last did until both are silent for 90 s.

**Tests.** `TestAServiceCarriesWhileOnlyItsFirstSwitchsAgentIsDead`, `TestALinkIsUnattendedWhileOnlyTheFarBridgeAnswers`, and the case `ovs/dead-agents-service-called-down`.
