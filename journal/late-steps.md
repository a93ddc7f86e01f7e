# Steps that come after the network has changed

## The problem

Five known issues had one shape: a step is right for its version, and stops a working path by the time that it is taken. One was really a [wrong model of bundles](bugs/opened-bundle-meets-shut-end.md), and is fixed. For the other four, two remedies were thought through against their tests. Neither was built.

| Issue | An expiry | A condition that the switch checks |
|---|---|---|
| [healed-half-is-stopped](bugs/healed-half-is-stopped.md) | No help: the step is taken at once. | None exists. The link that heals is at neither end of the path. |
| [late-reports-break-healed-path](bugs/late-reports-break-healed-path.md) | The same | None exists. The unreported cut is two hops from the switch that takes the step. |
| [late-shut-stops-healed-path](bugs/late-shut-stops-healed-path.md) | It shortens the window. | "Only while this link is down" would do for a doubted neighbour, and not for one that keeps its links. |
| [late-shut-overtakes-repair](bugs/late-shut-overtakes-repair.md) | The same | The same |

In the first two, the switch and the controllers see just what they would if the path had not healed, when the step is needed. So no rule of theirs can tell the two histories apart, short of a probe of the path before each such step.

## Why the shut has no condition yet

A shut keeps a revoked switch out. One that can lapse, or be skipped for a link that has just come up, lets a neighbour that flaps its link put it off, so it would need a second, unconditional kind. That is a new field in a decision, under rules 5, and the links' states in each driver's choice of steps.
It would spare two commits of loss, and only beside a revoked switch whose neighbour's agent is dead.
