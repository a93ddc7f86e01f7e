# fragments-take-anothers-verdict

**Found by** a model tester of the agents and bridges.

**How it showed.** A firewall had a stateful filter in the manual's form: 10.1.0.0/24 might open connections, and other hosts only answer. One service carried both. A host that nobody had called sent ten datagrams of 60,000 bytes, while a trusted host sent small packets. 90 of its 410 fragments were delivered.
It showed in 2 of 2 runs. With the trusted host silent, none came in 2 of 2 controls. No whole datagram was seen to pass.

**Promise.** At a waypoint a packet goes on only if the filter gives it back (P125). "Only a flow of yours passes a packet" (`docs/using/filters.md`), and no passing flow matches these.

**Class.** packet. It takes only plain use, on the userspace datapath.

**Cause.** As in `fragments-take-anothers-label`, Open vSwitch's `ct` lets held fragments go on with a later packet's actions. The manual's `ct(commit,...),goto_table:251` passes whatever leaves `ct`, with no new lookup. `mislabelled` in `agent/ovs/mislabel.go` compares only the service, which is the same.
A filter that gives its verdicts after `ct(table=...)` may be safe. That was not tried.

**Fix.** The agent [turns reassembly off](../fragments.md) on the userspace datapath.

**Test.** `TestABridgeThatCarriesServicesHoldsNoFragmentsBack` in `agent/ovs`, and `lab/cases/ovs/fragments-take-anothers-verdict`.
