# neighbour-keeps-withdrawn-cost

**Found by** the tester of the clients and connectors (a model), with two drivers on the public agent package.

**How it showed.** One driver listed a cost of 50, and the other none. The first was restarted with 20, and then with no cost. The view gave 50
each time, and both agents were settled. Rising costs were taken up.

**Cause.** A port keeps the price that its neighbour offered until the light goes, and offers it back to that same neighbour after a restart.

**Test.** `TestACostGoesWithTheDriverThatGaveIt` in internal/switches/reporter.

**Open.**
