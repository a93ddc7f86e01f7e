# policy-swaps-pairs-halves

**Found by** a model, as a tester who wrote none of the code, on real programs: `lab/cases/placement/policy-swaps-pairs-halves`.

**How it showed.** A new policy that the only way already met stopped the half that carried, and its partner took the way. The preview said that nothing would change.

**Cause.** Once both had no path they took turns by block time. A half that had just been parked counted as having given up.

**Fix.** A half that loses its chain is parked with that chain's serial, so it has not given up, and comes before one that has long been down. A boot of either end swapped them too, so the time of such a half now runs from the return of its links.

**Tests.** `TestTheHalfThatCarriesKeepsTheOnlyWay`.

**Cost.** The partner waits 1.2 s for a half that installs nothing.
