# gate-opens-before-mtu

**Found by** reading, while tracing [paused-bridge-reads-as-loss](paused-bridge-reads-as-loss.md). A test on a real bridge has since shown the gate open.

**How it shows.** A new link's ports have an MTU of 1,500, and the bridge's database stalls or refuses changes. The link gets its gate, so services may take it, and it loses their full-size packets until the MTU has risen. A refusal is logged as an error.

**Cause.** The driver raises the MTU only of ports that have a gate. The [padded probes](narrow-circuit-unseen.md) do not catch it, since they prove the lesser of the two ports' present MTUs.

**Fix.** The gate is written once the MTU has risen, or once the operator's own `mtu_request` is found to stand in the way.

**Test.** `TestNoGateOpensBeforeItsPortHasRoomForTwoLabels` in agent/ovs.
