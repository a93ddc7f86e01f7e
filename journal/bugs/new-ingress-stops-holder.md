# A service with a new ingress takes a full link, and its holder is stopped

**Found by:** a model, as a tester who wrote none of the code.

**How it showed.** A service of 80M was given a new ingress, which was started two seconds later. Its only path crossed a link of 100M, of which
a younger service had 80M. It was laid there, and the link had 160M. The younger service was then stopped, and stayed down. Nothing had failed.
If the new ingress had run for 11 s, the rewritten service waited, as it should.

**Cause.** `keepRight` in `internal/state/view/rights.go` keeps `Granted` and `Path` when `First` changes. That has two effects:

- `work.rebooted` takes the new switch's boot for the loss of the service's rules. Its demand is then `Lenient`, and its ingress rule does not say that it overbooks.
- The old path becomes `Former`, and `work.arrival` follows its hops from the new switch. Hops are numbered at each switch, so they can lead over the
  full link. The newcomer then counts as having been there since it was first admitted.

**Fix.** Another first switch empties the record's paths, and a boot makes only a service with a path lenient. The bug came with [the right to room](../a-right-to-room.md), and was never released.

**Test:** `lab/cases/placement/new-ingress-stops-holder`, and `TestANewIngressThatBootsOverbooksNothing`.
