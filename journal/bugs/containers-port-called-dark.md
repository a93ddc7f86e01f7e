# containers-port-called-dark

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** A service ended at an internal port that had been moved into a container's network namespace. 20 of 20 packets arrived. The status said "down", "one of its ports is dark or blocked", and `audit` reported a black hole and exited with 1.
It showed in 2 of 2 runs, and once for a first port too. With a veth pair all was right in 1 control.

**Promise.** `service status` and `audit` tell the truth (P118, P135).

**Class.** wrong answer, by plain use. It comes with the traits that fixed `dark-last-port-counts-as-carrying`.

**Cause.** Open vSwitch cannot read such an interface's state, and shows `PORT_DOWN`, `LINK_DOWN` and an address of zeros, though it forwards. `hindrances` in `agent/ovs/traits.go` takes that for `Dark`.

**Fix.** A port whose address cannot be read either is not called dark. Whether its far end is up is not known.

**Test.** The case `ovs/containers-port-called-dark`.

**It came back with Cairn's own bridge,** before any release, and the case showed it. `unreadable` in `agent/internal/bridge/ports.go` is the same fix.
