# A new tenant's packets go to another application while an agent is dead

**Found by** a tester (a model), at 5be4ffd7.

**How it showed.** An application had a service with no first port. The ingress's agent was killed, and another application put a service on a free port there. Ten seconds after that was saved, 20 of 20 of its tenant's packets came to the first application's port. The control, with the agent alive, passed.

**Class.** leak.

**Cause.** A service with no first port takes from every port that has no bar, and only the agent can add the bar.

**Open.** The shared table 0 is not patched again. In the [new pipeline](../pipeline-contract.md) such a service takes only what the operator's bridge hands over.

**Test.** The case `ovs/new-tenant-without-agent`, which is expected to fail.
