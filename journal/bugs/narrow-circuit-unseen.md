# narrow-circuit-unseen

**Found by** a review of the last release (a model), with a bridge in the middle of a link.

**How it showed.** The circuit passed 1,500 bytes, so every full-size labelled packet was lost. `trace` said "delivered", and nothing was logged.

**Cause.** The agent knew its own port's MTU, and keep-alives are small.

**Fix.** Each link frame gives its port's MTU. After every fifth, and after each while the far end lacks proof, the driver sends a probe that fills the lesser MTU. Each frame bears the number of the last probe, so a loss is plain with no clock,
and a stall or a dead link is not taken for one. A gate opens only after a probe has come, and shuts when six in a row are lost. The controllers already route round a shut gate.

The first fix sent the probe first, and flagged the one small frame after it. With a real bridge as the circuit, on a busy machine, it saw nothing in three runs of three: that bridge sends in batches, and a frame that is too long
takes the rest of its batch with it, so the witness was lost with each probe. The lab's test had used `tc`, which drops one frame. The model circuit now loses the rest of a batch.

**Tests.** `TestAGateNeedsACircuitAsWideAsTheLesserPort` in agent/ovs, and `TestTrafficLeavesACircuitThatIsTooNarrow` in lab/ovs, which fails without the fix.

**Cost.** Two large frames a second on each link. A service whose only way is too narrow now carries nothing, where it carried small packets. Lowering `mtu_request` brings that back. The link stays `usable` for routes, which hold no label.
A link's very first probes are at 1,500 bytes, so it can carry traffic for the 3 s after its MTU has risen.

**Not chosen.** Padding the keep-alives themselves would take the link down for routes too, and the MTU is raised only on a link that works. Probing at 1,504 whatever the ports have would stop links that an operator has made narrow on purpose, and miss jumbo frames.
