# loose-history-names-wrong-end

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** An archive had blocks without their gap's start, and a port was rewired later. Its `history` gave another link's report as its own.

**Cause.** Such blocks have no view, so the far end was taken from the present plan.

**Fix.** The search takes the plan of the stored view before the gap, and applies the operators' changes that the archive has. It believes the result only if that leads to the plan of the view after the gap. Otherwise, as when a change is lost or a recovery lies between, it names no far end, and lists only the reports that name the port itself.

**Test.** `TestLooseBlocksAreReadByThePlanOfTheirTime` in internal/mirror.

**Cost.** A page of history that reaches loose blocks loads two views.
