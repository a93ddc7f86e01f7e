# priority-tag-leaves-tenant

**Found by** a model tester of the clients and connectors.

**How it showed.** The tenant red had an untagged port. Its host marked frames with an 802.1p priority, in a tag of VLAN 0, which names no VLAN. None of 20 came to red's far port. All 20 were delivered to another customer, by a service with no first port.
It showed in 3 of 3 runs. With no tag, none leaked in 2 of 2 controls.

**Promise.** A packet leaves by its own service's port and VLAN, or not at all, and a service with a port takes precedence over one with none (P129).
The manual gives such a service "that port's untagged packets", and lets a portless service take what no tenant's does. So it can be read to allow this, but it does not mention priority tags, and no service can be written for them.

**Class.** packet. It takes only plain use, and lasts.

**Cause.** `InVLAN(0)` in `internal/switches/openflow/tag.go` matches only frames with no tag at all, so `portTable.encode` in `agent/ovs/encode.go` gives the tenant no rule for a tag of VLAN 0. The portless rule takes any tag, and `handOver` then removes it.
A drop under each tenant's port and VLAN would have the same gap, if it used that match.

**Fix.** The bar of an untagged port also takes the frames of VLAN 0. They are not carried: that would take a second first rule, or another match for each installed one.

**Test.** `TestAPortlessRuleTakesNothingFromAnUnknownPortOrABarredOne` in agent/ovs, and the case `ovs/priority-tag-leaves-tenant`.
