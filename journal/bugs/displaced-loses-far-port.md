# displaced-loses-far-port

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** While a service was displaced, another application took its last port and reached its customer.

**Cause.** One function ended both a service's claim on traffic and its hold on its circuits.

**Fix.** From the third rules on, it stays counted at its ends until it is removed. The move to those rules counts the ones that are displaced then.
A first try also kept it in the count of services that start at its switch. The search for conflicts takes that for a count of claims, and missed one, which `TestNoOwnerTakesAnothersTraffic` showed.

**Test.** `TestADisplacedServiceKeepsItsCircuitsUntilItIsRemoved` in internal/state/view, and the case `use/displaced-loses-far-port`.
