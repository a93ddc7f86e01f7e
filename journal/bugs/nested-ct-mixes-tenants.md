# nested-ct-mixes-tenants

**Found by** a tester (a model), with packets, before any release.

**How it showed.** A firewall's filter had `clone(ct(commit))`, with no zone. One tenant's connection then let in another's packets with the same addresses. So did a `ct` in a group's bucket, and a reflexive rule made with `learn`.

**Cause.** The agent shuts a filter that tracks outside the tenant's zone, and looked only at a flow's own list of actions. A `nat` in a clone was missed in the same way.

**Fix.** It also looks into clones and `write_actions`. A filter with `group` or `learn` is shut. Reading the buckets would need a watch of the groups, and a clone does what a filter needs of one.
A `learn` that matches the mark would be sound, and is refused with the rest.

**What is left.** The check follows the flow, so such a filter gets packets until the agent has seen it, and for as long as the agent is dead.

**Test.** `lab/cases/ovs/nested-ct-mixes-tenants`.
