# fragments-leave-by-stateful-delivery

**Found by** a model tester of the agents and bridges.

**How it showed.** A firewall had the manual's stateful filter. Its table 1 also delivered blue's service, by a flow with `ct(commit)`. Red's service only crossed that switch, and red sent datagrams of 60,000 bytes. 90 of red's 410 fragments came out of blue's port.
It showed in 3 of 3 runs. With no `ct` in the delivery, none came in 2 of 2 controls.

**Promise.** A packet leaves by its own service's port and VLAN, or not at all (P129). `docs/reference/bridges.md` says that fragments which `ct` lets go with another service's packet are dropped.

**Class.** packet. It takes only plain use, on the userspace datapath.

**Cause.** As in `fragments-take-anothers-label`, `ct` lets held fragments go on with a later packet's actions. The checks of `agent/ovs/mislabel.go` are all in table 251, so they see the fragments only if that later packet goes there too. One that is being delivered does not.
By the same reading, a `ct` in the operator's table 0, or on another bridge of the daemon, would take them too. That was not tried.

**Fix.** The agent [turns reassembly off](../fragments.md) on the userspace datapath.

**Test.** `TestABridgeThatCarriesServicesHoldsNoFragmentsBack` in `agent/ovs`, and `lab/cases/ovs/fragments-leave-by-stateful-delivery`.
