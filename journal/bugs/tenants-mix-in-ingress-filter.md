# tenants-mix-in-ingress-filter

**Found by** a model tester of the agents and bridges.

**How it showed.** Red and blue had the same addresses, on ports of their own. The manual's stateful filter, with `zone=reg15[0..15]`, was put in table 250. Red opened a connection. Blue's server, which nobody had called, then got 20 of 20 packets through to blue's client.
It showed in 3 of 3 runs. With no connection of red's, none came in 2 of 2 controls.

**Promise.** `docs/using/filters.md` says that the bridge puts a tenant's zone in `reg15[0..15]`, "Name it in every `ct`", and that table 250 "works like table 1, except" for misses. `docs/using/tenants.md` speaks of zones only for table 1. An operator who knows can pick zones by port and VLAN.

**Class.** hole. It takes only plain use, and is a relative of `tenants-mix-in-filter`.

**Cause.** Only `toFilter` in `agent/ovs/filter.go` looks for a pass, which loads the zone. `screening` in `agent/ovs/screen.go` does not, so in table 250 the register is 0 for every tenant.

**Fix.** The controllers lay a guard, an *admission*, for each service with a first port, and the bridge looks it up on the way to table 250. It costs one more flow for each such service. Connections that such a filter has tracked in the zone 0 are forgotten when its agent is upgraded.

**Test.** The case `ovs/tenants-mix-in-ingress-filter`, and `TestTheIngressFilterFindsATenantsZone`.
