# pair-stays-at-dead-appliance

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** A diverse pair had two firewalls. One half's last port was not on the bridge, so only the other carried. Its firewall's appliance went dark. Over 25 s later both were down, and the second firewall was well and unused.
It showed in 2 of 2 runs. As two plain services, the traffic moved in 1 control.

**Promise.** When a waypoint's appliance loses a port, the path "moves at once, if there is a route that does without that switch" (`docs/reference/paths.md`). With no pair of paths, one carries (P133).

**Class.** lasting drop, after two ordinary faults. It is a relative of `dead-appliance-keeps-paths`.

**Cause.** `index.fit` in `internal/controller/forwarding/pairs.go` holds for a path through a dead appliance, as in `dark-twin-keeps-only-path`. `pairedRoute` then pins that path for as long as the partner has no path and could have one beside it.

**Fix.** That of [dark-twin-keeps-only-path](dark-twin-keeps-only-path.md).

**Tests.** `TestOneOfAPairLeavesADeadApplianceForWhatItsPartnerDoesNotUse`, and the case of this name.

**With source routes.** It came back, and [was fixed again](../switching-to-segments.md#what-the-old-tests-found). The test is now in internal/controller/paths.
