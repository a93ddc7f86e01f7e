# retraction-certifies-repair

The last release does not have it: it came with the rule that a link is up only while its handshake holds.

**Found by** the tester of the controllers (a model), with seven real controllers and 120 agents that were restarted under load.

**How it showed.** The checker found a link down in versions at and after the one in which `Observer.Certified` had confirmed its repair, with no later change to the link. It showed in three of four runs with 10 to 25
restarts of agents a second, one of them with no fault of any controller.

**Cause.** An agent starts with a dark port, whose "up" of an earlier boot is still in the view. The light returns after the boot and before the survey's first page, so the port makes an offer,
and the driver's tag waits for that offer's counter. The page then shows the old "up", for which the port has no bond, so `recall` calls `retract`: a "down" with the next counter, and a new offer.
The receipt of a "down" releases every waiter with a lower counter, as if the driver had cut the link. So the tag is certified in a version that shows the link down, and stays so for as long as the
neighbour does not answer. The other callers of `retract`, for a cable that has moved and for a bond that runs out, look open to the same; that was only read.

**Test.** `TestARepairDuringABootIsCertifiedOnlyOnceTheLinkIsUp` in `internal/switches/reporter`.

**Fix.** A "down" that is made while the port has light covers no change that was to bring the link up: those tags wait for the next statement. The rule is in `sayDown`, so it holds for every caller.

**Cost.** The tag of a repair that never succeeds waits until the light goes.
