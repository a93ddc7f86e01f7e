# fourth-portless-service-bars-others

**Found by** a model tester of tenants and filters.

**How it showed.** An application with a grant for 172.16.0.0/16 put four services with no first port. A service of the operators for 10.2.0.0/24 then carried 0 of 20 packets from its host, at whose port its way back ended. The status said carrying, `trace --in-port host` with no `--vlan` said delivered, and `audit` exited with 0. It showed in 2 of 2 runs, and not in 1 control with three services.

**Promise.** `audit` finds each black hole, so 0 means sound (P135), and a grant bounds an application (P140). `docs/reference/paths.md` admits the drop, but not that it goes unreported.

**Class.** wrong, and drop.

**Cause.** Past `maxBars`, `guarded.bars` in `internal/controller/forwarding/bars.go` bars every prefix, for all owners. `Judge.Fault` in `internal/state/trace/judge.go` takes no barred packet of a service with no first port for a fault, and `barring` ignores bars if the tag is not known.

**Fix.** `widened` shortens the prefixes only until three cover them in each family. One application's bars thus stay within a grant of one prefix.

Four scattered prefixes could still widen over another owner's service. Where they would, `foreignTo` now shortens each only as far as it stays clear of what the circuit may use.

**What is left.** Exact bars can need a flow for each circuit and prefix, so a switch has 2,048 to share. Past a circuit's share the wide ones return, since a drop is safer than a leak. `audit` and the status miss that drop.

**Test.** `TestManyPortlessServicesOfAnApplicationBarNoDistantPrefix` and `TestScatteredPortlessServicesBarNoOtherOwnersPrefix`, which fail without the fix, and the case `ovs/fourth-portless-service-bars-others`.
