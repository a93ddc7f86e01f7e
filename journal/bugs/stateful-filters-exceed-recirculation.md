# stateful-filters-exceed-recirculation

**Found by** a model tester of tenants and filters.

**How it showed.** A first switch was also the firewall, on the userspace datapath. Its ingress filter and its table 1 each had two `ct` actions with a table. No packet arrived, and `ovs-vswitchd` logged `Max recirculation depth exceeded`. It showed in 2 of 2 runs. All 20 arrived in 1 control with three such actions, and in 1 run of the released programs with four.

**Promise.** A packet that a filter passes goes on, and may pass `ct` on the way. The manual gives no limit.

**Class.** drop.

**Cause.** The datapath limits recirculations. By the code, `reparse` in `agent/ovs/mislabel.go` adds one after each of the two filters.

**Fix.** A packet that comes back with `ct_state=+trk` has been looked up anew since its last `ct`, so its address and mark are its own. Table 251 compares those with no further recirculation. A filter whose last `ct` names no table, or that has none, still costs one.

**Test.** The case `ovs/stateful-filters-exceed-recirculation`.
