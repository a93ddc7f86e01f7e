# fragments-name-anothers-service

**Found by** a model tester of the agents and bridges.

**How it showed.** A firewall used `ct` in its filter and in its ingress filter. A guest on one of its ports had no service. It sent large datagrams from the MAC address that stands for red's service in the filter, while red sent small packets. 90 of its 410 fragments came out of red's last port.
It showed in 2 of 2 runs. From the guest's own address, none came in 2 of 2 controls. The case reads the service's number from a rule. A host would have to work it out from the cluster's name, or guess it.

**Promise.** A service takes only its own port's packets (P129), and only what its filter gives back goes on (P125). `docs/reference/bridges.md` says that fragments which `ct` lets go with another service's packet are dropped.

**Class.** hole, on the userspace datapath.

**Cause.** `ct` holds the fragments in table 250, and lets them go with red's packet in table 1. `passed` in `agent/ovs/filter.go` then checks only that the source address names the label's service. `signSource` has set that address for a packet in table 1, but a packet in table 250 still has its sender's. The port in its `pkt_mark` would tell the two apart.

**Fix.** The agent [turns reassembly off](../fragments.md) on the userspace datapath.

**Test.** `TestABridgeThatCarriesServicesHoldsNoFragmentsBack` in `agent/ovs`, and `lab/cases/ovs/fragments-name-anothers-service`.
