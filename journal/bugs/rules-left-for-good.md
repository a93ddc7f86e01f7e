# rules-left-for-good

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** A port was deleted while its agent was stopped. The rule that output to it was still on the bridge 30 s after its service was removed.

**Cause.** The agent dealt only with ports that it saw go. The rule's output became text, and the controllers ignored a rule that they could not parse.

**Fix.** The controllers take a flow with a rule's cookie and match for a rule that leads nowhere, whatever it does, so it is replaced or swept. A starting agent makes
every rule drop whose port is missing.

**Test.** `TestARuleWithAnUnknownActionIsRemovedWithItsService` in internal/controller/forwarding fails on the code before, and `TestARuleDropsIfItsPortWentWhileNoAgentRan` in agent/ovs without the agent's part.

**Cost.** None measured.
