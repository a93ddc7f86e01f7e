# shut-ingress-counts-as-carrying

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** A first switch had an ingress filter, and its `ovs-vswitchd` restarted. 12 s later 0 of 20 packets arrived, as the manual says. But `service status` said "carrying 1, down 0", with no word of the filter. `audit` did report a black hole.
It showed in 2 of 2 runs, and in 1 of 1 where a replugged port was shut (`REPLUG=1`). With no ingress filter the status and the packets agreed in 1 control.

**Promise.** `service status` says "which services carry traffic, and why the others do not" (`docs/using/services.md`, P118). A waypoint that has lost its filter at least gets `NO FILTER`.

**Class.** wrong answer, after an ordinary fault. It is a relative of `dark-last-port-counts-as-carrying`.

**Cause.** The agent itself decides on both drops (`filterLost`, `shutPort`), but reports no trait for them, so `index.obstacle` in `internal/controller/forwarding/ports.go` does not know.

**Fix.** The agent reports each as a trait, and the service counts as down. It does even if a part of a lost filter passes its packets. A service with no first port still counts as carrying while one port is shut.

`replugged-port-spoils-digest` and `upgrade-by-reboot-shuts-ingress` waited for "carrying" while their filter was lost. They now also take the new reason, which only a whole path gets. `TestAPortThatLeavesItsIngressFilterBehindIsShut` now demands it. The lead (a model) was the second reader.

**Test.** `TestAServiceIsDownWhileAPortThatIsNoLinkLosesItsPackets`, and the case `ovs/shut-ingress-counts-as-carrying`.
