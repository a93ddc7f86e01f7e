# The lab judges services from the record, and fails over there

**The problem.** The drill's replay knew no bypasses, counted time with no route as a wait, stopped as soon as the reports were certified, and passed with 36,000 services out that had a route.

**What it does.** No packet crosses a simulated switch, so the switches only report that they fail over. The replay reads their flows by its own code, and sends a packet of a service again whenever a link or rule that it met changes.

- **Finding those services.** The old lists were searched at each removal, which is quadratic on a link with thousands. Now each entry bears the number of the packet's trip, and old ones are dropped when a list is full.
- **Whether a route exists.** A search for each service at each event is out of reach. The replay keeps the network's islands and the roles in each. A link that changes starts a search from both ends, which stops with the smaller side.
- **Whether a path is its route.** It compares costs with the product's router, once, at the end. The checker's own search vouches for that router on the drill's reads.
- **When to stop.** Asking the cluster whether it is done would take its word. The drill waits until no rule has changed for 15 s, which outlasts a first hold, and the record then says when all was in place.

**Two figures for one wait.** A bypass takes no time here, and most hits are bypassed: 3,501 of 4,363 in one small drill. So the median of `restored_ms` is 0, and its p99 flatters. `unbypassed_ms` has the others alone.

**A change that breaks a path.** The old replay excused any move onto a dark link. Now the failure must be under 2 s old, and may also be a loss of power. Those are counted too, as `overtaken`.

**Its cost.** The full `national` schedule (120,000 switches, 200,000 services, 1.37 million events) took 55 s on busy cores. Its 5.3 million reports were made up for this: a path for each service and bypasses for 138,000 directed links, laid again after each loss of power.
They held no repairs, and were not parsed from a history, so a real record will take longer.

**A mistake.** The first version emptied a switch's whole table at a loss of power, with the flow that ends bypasses. A survey reports only differences, so that flow never came back, and 65 of 500 services were wrongly called unprotected.
`TestBypassesAreFollowed` has the case.
