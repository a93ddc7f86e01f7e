# third-agent-keeps-link-down

**Found by** a model tester of the fixes to how switches reach the controllers.

**How it showed.** A planned link crosses a LAN on which a third router also has a port. One end's agent restarts in good order, within 3 s. The other end pairs with the third router, and the view shows that quarantined link in place of the planned one. There is no route 30 s later. The link returns once the third router is unplugged.
It showed in 2 of 6 runs with one restart, and at the fourth restart in a run with up to five. In two more runs the link went down as soon as the third router came, one of them with the default keep-alives. Without the third router the link stayed usable in 4 of 4 runs. The programs of 13b75d06 also lose the link, so this is what the fix of `keep-alive-storm` leaves.

**The promise that it breaks.** A link outlasts an orderly restart of its agent that takes under 10 s. The manual was not seen to rule out a shared LAN.

**Class.** wrong.

**Cause.** By the code, a farewell or one late keep-alive ends `pulse.engagedUntil`. Whoever echoes next is the partner, whether or not the plan names it. `pulse.interrupts` then ignores the planned neighbour for as long as the stranger is on time.

**Fix.** Each keep-alive names, by a hash, the link that its sender's plan has at that port. One that agrees with this end's plan displaces any other partner at once. One that disagrees is ignored while a likelier partner's link holds, through a farewell too.
At first only bridges were mended, since a router does not read the plan. It now does from the time that it hears a third agent, so the others cost the controllers nothing.

A hash of the sender's key would need no plan at the sender. It was dropped on paper: keys get replaced, and the receiver needs the plan all the same.

**Cost.** Nine bytes in a keep-alive. A third agent of the sixth release names no link, so it can hold the port until the neighbour is back.

**Test.** `TestThePlannedNeighbourComesBeforeAThirdAgent`, and `lab/cases/routers/third-agent-keeps-link-down`.
