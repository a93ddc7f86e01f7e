# narrow-tunnel-unseen

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A link was a VXLAN tunnel over a network of 1,500 bytes. A service moved onto it and lost every full-size packet, while it was called protected and ping lost nothing.

**Cause.** The database gives a tunnel no MTU, and an MTU of 0 asked for no probes.

**Fix.** Such a port tells its neighbour that its MTU is 65,535, which no other port says. Two of them probe at the 1,678 bytes that a link needs. Against a device they probe at that device's MTU, as an earlier agent there does too.
Saying 1,678 would have had the device's end drop the larger frames that the tunnel carries. An earlier agent on a tunnel still says 0, so the test starts once both ends are upgraded.

**Test.** The case `traffic/narrow-tunnel-unseen`, and `TestAGateNeedsACircuitAsWideAsTheLesserPort` in agent/internal/wire.

**Cost.** A tunnel that passes less than 1,678 bytes carries no service, like any other such circuit.
