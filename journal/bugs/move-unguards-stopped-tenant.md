# The move left a stopped machine's port unguarded

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** When the machine started, its packets took the default route, round the firewall.

**Cause.** The move saw only the ports that had a number.

**Fix.** It takes ports by their rows. A port that has no row or device, and that the old agent guarded, is adopted before it comes. Dropping the prefix at all ports was the other way, but a service for `0.0.0.0/0` would then have stopped all the operator's traffic.

**Test.** `lab/cases/leaks/move-unguards-stopped-tenant`, and `TestAMoveLeavesNoServicesPacketsToTheOperatorsFlows`.

**Cost.** None.
