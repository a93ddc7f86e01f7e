# dark-twin-keeps-only-path

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** A diverse pair ended at two ports of one switch. A cut left room for one path. Then the last port of the service that had it went dark. 20 s later both were down, and 0 of 20 packets of the other arrived, though its own ports and a way were well.
It showed in 2 of 2 runs. With the port removed instead, the other service took the path in 1 control.

**Promise.** "If no pair of paths exists, one service carries traffic and the other is down" (`docs/using/constraints.md`, P133).

**Class.** lasting drop, after two ordinary faults. It is a relative of `pair-waits-for-unplugged-twin`.

**Cause.** `index.fit` in `internal/controller/forwarding/pairs.go` looks at rules and links, but not at `obstacle`. So `pairedRoute` makes the other yield to a path that the status itself calls down.

**Fix.** No room is kept for a path that loses its packets at a port or an appliance, if the partner's route would deliver. Of two halves with no path, the one that would deliver comes first, or they would take the way from each other in turn.

**Tests.** `TestOneOfAPairWhosePortIsDarkGivesUpTheOnlyWay`, and the case of this name.

**With source routes.** It came back, and [was fixed again](../switching-to-segments.md#what-the-old-tests-found). The test is now in internal/controller/paths.
