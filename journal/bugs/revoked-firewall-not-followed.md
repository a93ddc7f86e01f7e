# apply does not follow the services of a revoked firewall

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** A service passed the firewall fw, and the switches were paused. `--revoke fw` was applied, and `apply` printed only "certified". `trace` still delivered the packet through fw, and `audit` reported a bypass.
`service status` said `down`, and not `IN BREACH`. It showed in 3 of 3 runs, with simulated switches. In 2 of 2 controls the change made fw a core switch instead, and `apply` printed `NOT YET IN FORCE`.

**Promise.** docs/reference/plan.md: "If the change puts services under a policy, or takes away a waypoint, `apply` then follows those services" (P166). Revoking is how a stolen firewall is taken away.

**Class.** wrong

**Cause.** `newlyBound` (cli/operate/enforce.go) counts a waypoint as lost only if its role changes, and a revoked switch keeps its role.

**Fix.** A revoked switch's role counts as lost, at the desk and in the rounds. So such a path is stopped at every hop, and is in breach until then.

**Tests.** `TestApplySaysWhetherAPolicyIsInForce`, `TestAPathThroughARevokedFirewallIsABreachUntilAnySwitchStopsIt`, and the case.
