# label-address-counts-as-delivered

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** A service's flow in table 1 output its packets to a router without setting the destination MAC address. 20 of 20 frames came to the router's port, and none to the host behind it. `trace` said "delivered", and `audit` exited with 0.
It showed in 2 of 2 runs. With the address set, the packets arrived in 1 control.

**Promise.** `audit` finds each black hole, whoever installed the flows, "so 0 means sound" (P135). The flow is the operator's mistake, which the manual warns of.

**Class.** wrong answer, and a small one. It is the twin of `no-mac-broadcasts` for services with no last port.

**Cause.** `act` in `internal/state/trace/follow.go` does not note that the address still holds the label after a rule's `pop_label`, and `Way.Outcome` looks only for a broadcast.

**Fix.** The followed frame now carries whether its address is one that hosts ignore. A rule's `pop_label` and a broadcast set that, and a flow that writes the whole address clears it. `Way.Outcome` no longer guesses from the last flow.

**Tests.** `TestAFrameThatKeepsItsLabelsAddressIsNoDelivery`, and the case `ovs/label-address-counts-as-delivered`.
