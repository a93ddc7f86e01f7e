# replugged-appliance-loses-zones

**Found by** a model tester of the agents and bridges.

**How it showed.** In the seeded trial, with seeds 2 and 4, packets passed the stateful filter on other tenants' connections. Each of the three bursts came 2 to 3 s after both ports of the appliance were replugged.
In the case, with 51 tenants, 30 and 29 of blue's packets passed on red's connection, in 2 of 2 runs on busy cores. With one port replugged, none did in 1 control. An earlier form with 10 tenants and fewer replugs showed nothing in 2 runs.

**Promise.** A zone is shared only by the services between the same two ends (`docs/using/filters.md`), and "a tenant keeps its zone while the bridge keeps its flows" (`docs/reference/bridges.md`).

**Class.** hole. It takes an ordinary fault, such as the restart of a virtual appliance, and a race.

**Cause.** This was read in the code, and not traced. With neither port there, `index.passes` in `internal/controller/forwarding/passes.go` takes the bridge to have no appliance, and swaps each pass for one with another match. It swaps them back when a port returns. The removal is unconditional, but the addition is left out if the view or the agent (`Machine.Admit`) still believes in the old pass. `guardAt` covers such an undone change by `kept` only for bars. A packet that meets no pass goes on in the zone 0.

**Fix.** The agent reports that it has an appliance whether or not it has the ports, so the passes stay as they are. And a change that removes one of a service's guards sets all that it should have, whatever the view shows.

**Test.** The case `ovs/replugged-appliance-loses-zones`, and `TestAPassIsRemovedOnlyTogetherWithTheSettingOfItsSuccessor`.
