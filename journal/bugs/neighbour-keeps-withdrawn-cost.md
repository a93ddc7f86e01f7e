# neighbour-keeps-withdrawn-cost

**Found by** the tester of the clients and connectors (a model), with two drivers on the public agent package.

**How it showed.** One driver listed a cost of 50, and the other none. The first was restarted with 20, and then with no cost. The view gave 50
each time, and both agents were settled. Rising costs were taken up.

**Cause.** A port keeps the price that its neighbour offered until the light goes, and offers it back to that same neighbour after a restart.

**Test.** `TestACostGoesWithTheDriverThatGaveIt` in internal/switches/reporter.

**Fix.** A port forgets its neighbour's cost at a new keep-alive nonce, and at a signed offer from another boot than the one that gave it. The second covers links with light alone. The test tries both, from either end, and no link drops.

**Cost.** A driver that does not list its cost again after a restart now loses it. The manual had already asked for that.
