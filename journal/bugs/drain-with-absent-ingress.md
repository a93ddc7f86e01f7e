# drain-with-absent-ingress

**Found by** a tester (a model), by reading the drain's guard.

**How it showed.** A service's ingress had lost the controllers, and its links were up. A drain further along its path was accepted with no word, though only that switch can change the hops. The work on the link would then have met live traffic.
A silent firewall did the same to the leg that starts there.

**Cause.** The guard compares the routes before and after a drain in a network where no path leaves such a switch. The service has none in either, so it lost nothing.
The guard of [drain-with-first-agent-down](drain-with-first-agent-down.md) looks only at ends with no link up.

**Fix.** The drain is refused, without `--force`, if a service's route meets it on a leg that starts at an absent switch. As there, the route stands in for the path, which the desk does not read.

**Test.** `TestADrainIsRefusedIfTheSwitchThatWouldMoveAServiceIsSilent` in internal/cli/change. It was not tried on a running cluster.
