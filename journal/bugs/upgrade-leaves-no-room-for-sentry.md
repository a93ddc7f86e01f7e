# upgrade-leaves-no-room-for-sentry

**Found by** a model tester of the fixes for bridges and routers.

**How it showed.** A bridge with no ingress filter had room for two more flows in table 0, as step 3 of the changelog asks. After its agent's upgrade it had neither a sentry nor the relief, and `audit` exited with 0. The agent then died, and the tenant's port was taken out and put in again. All 20 of its packets left by the operator's default route, in 2 of 2 runs. The control, with room for four, passed.

**Promise.** A packet leaves by its own service's port, or not at all, even while its rule is absent.

**Class.** packet. The area is ovs. The case needs `RELEASED`.

**Cause.** Such a bridge needs four more flows than with 13b75d06: `departed`, two placeholders for the ingress filter, and the relief. `sentryChore` comes last, so the placeholders take the room. The agent carries tenants without the relief, and `audit` does not miss it. Renewing the tokens also needs one flow for each link.

**Fix.** The relief takes its room before the agent's other new flows, and `audit` counts a tenant with no sentry as unfollowed. With too little room it is now a placeholder of the ingress filter that waits. With none at all the tenant is still carried unguarded: to stop its service would not keep its packets from table 0.

**Test.** The case `ovs/upgrade-leaves-no-room-for-sentry`, and `TestAuditDoubtsATenantWithNoSentry`.
