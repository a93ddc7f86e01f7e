# A table that was full before the agent came had no sentry

**Found by** a model, which wrote a case for this admitted limit.

**How it showed.** Table 0 had no room at all when the agent started. The agent died, and a tenant's port was taken out and put in again. All 20 of its packets left by the operator's default route.

**Cause.** The relief is a new flow, and the agent gave up when the bridge refused it. To stop the service is no help by itself, since its packets then miss their rule at once.

**Fix.** The relief is exchanged for another flow in one bundle, once some admission has no sentry. That is a sentry, or else a placeholder of the ingress filter, or else the tenant's first rule with the widest prefix. The relief drops that rule's packets.

| Another flow to give up | Why not |
|---|---|
| An echo | It costs nothing while the agent runs. But a neighbour's former token stays good until four echoes have come, and this bridge could not renew its own. |
| The drop for labels with no rule, or the way to the bypasses | Labelled frames would go on to other flows. |

The same mistake was next door, and was read in the code. A table with no room for the placeholders went on carrying services past a first ingress filter. Their first rules now drop until packets can be led there.

**Cost.** After an upgrade that leaves no room, against the changelog's step, one tenant's service at that bridge is down until there is some.

**What is left.** A table that is *over* its limit refuses even an exchange. Only a flow with the same match and priority can be written there, and none of a released agent's takes a packet from an unknown port. To take out as many rules as the table is over would stop any number of services, and need not be enough. `audit` counts such a tenant as unfollowed. The open case is `ovs/overfull-table-has-no-sentry`.

**Test.** The cases `ovs/full-table-has-no-sentry` and `ovs/upgrade-at-full-table`, `TestATableThatWasFullBeforeTheAgentCameGetsTheRelief` and `TestFirstRulesDropWhileNoRoomLeadsToTheIngressFilter`.
