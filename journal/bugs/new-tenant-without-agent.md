# A new tenant's packets go to another application while an agent is dead

**Found by** a tester (a model), at 5be4ffd7.

**How it showed.** An application had a service with no first port. The ingress's agent was killed, and another application put a service on a free port there. Ten seconds after that was saved, 20 of 20 of its tenant's packets came to the first application's port. The control, with the agent alive, passed.

**Class.** leak.

**Cause.** A service with no first port takes from every port that has no bar, and only the agent can add the bar.

**Fix.** In [Cairn's own bridge](../pipeline-contract.md) such a service takes only what the operator's bridge hands over. A tenant's port is never in that bridge, so no agent has to act when a service comes to it.

**Test.** The case `ovs/new-tenant-without-agent`.
