# `trace --in-port` with no `--vlan` showed no bar

**Found by** a tester (a model), as a lead in [leads-paths](../leads-paths.md). It was reproduced in a unit test, and not on bridges.

**How it showed.** A packet of unknown VLAN met a service with no first port, and its only way was "delivered", though a bar drops one of the port's VLANs.

**Cause.** A bar for one VLAN was looked at only if the packet's was known.

**Fix.** Each such VLAN that has no rule of its own adds a way that ends at its bar. A tenant's own rule is still followed only with `--vlan`.

**Test.** `TestAPacketWhoseVLANIsNotGivenMeetsEachBarOfItsPort` in internal/state/trace.
