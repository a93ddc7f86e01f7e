# policy-misses-cut-off-path

**Found by** a reviewer (a model), on real bridges.

**How it showed.** Both switches of a path lost the management network. A policy was certified, and 30 s later 20 of 20 packets still missed the firewall. `plan apply` had said only "certified".

**Cause.** Rules reached a switch only by its own connection.

**Fix.** A switch's poll fetches its newest decision through its neighbours: see [relaying.md](../relaying.md). `plan apply` follows the services that a change binds, and says which still go round their waypoint.

**Tests.** `TestSwitchThatReachesNoControllerBootsAndTakesOnlySealedDecisions` in agent; `TestApplySaysWhetherAPolicyIsInForce` in internal/cli/operate.

**Ways not taken.** To carry only a proof that the policies have changed, at which the switch drops its services, needs no large messages. But the traffic would then stay down for as long as the management network.
