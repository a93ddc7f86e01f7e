# late-turn-finds-rules-swept

**Found by** the fixer of [paused-bridge-reads-as-loss](paused-bridge-reads-as-loss.md) (a model), in stopping real bridges at random.

**How it shows.** A path is to move, and the switch at its fork stands still for over a second just as it is sent its turn. When it goes on, it sends packets to rules that have gone, and they are dropped
until its next change. Nothing loops or misses a firewall. On real bridges 509 packets were lost at the first switch of a detour, around a stop of 1.9 s. That fits, though the run did not record which bridge was stopped.

**Cause.** The sweep takes it that no turn is on its way a second after the last could be decided. It removes the detour, which the view still shows as spare.

**Fix.** The sweep works out the detours that the path still waits to be turned into, as a move or a repair would, and spares their rules of the other colour too.
A label is named after what its rule does, so those are the rules that any earlier turn into the same detour leads to. Spare rules stay bounded: a fork that never turns keeps one way in two colours.

**Tests.** In internal/controller/forwarding, `TestATurnThatASwitchTakesLateFindsItsRules` plays a move and a repair with stalls of 0.4 to 10 s, and fails without the fix from 1.6 s.
`TestAForkThatNeverTurnsKeepsOnlyTheRulesOfOneWay` holds the bound.

**Cost.** One more route or patch at the sweep of a service that has spare rules. A stalled fork's detour is held twice, but is no longer laid and removed in every cycle.

**Turned down.** The finder's trial put off the whole sweep while a working path was off its route. It left out repairs, which a drain is, and a route that kept changing would have piled up rules without bound.

**Wrong guess.** I first spared the labels, and not their places. Two ways round can bear the same label at different switches, so a way that had been given up was kept.

**What is left.** If the way to take changes again during the stall, or the turn was into a rival, its rules are swept as before. Keeping them would need the view to know which turns were decided, and it holds only what switches report.
docs/services.md states that limit. The fix also narrowed [old-agent-survey-believed](old-agent-survey-believed.md).

**Tried since** by the tester of the last fixes (a model), with 200 services on four real bridges and `keep_alive_ms` at 2,500. The fork's agent was stopped once, for 3 or 8 s, across two changes of cost and a drain, and none of 66,000 packets was lost.
Four stops in a row still lose some: see [second-turn-finds-rules-swept](second-turn-finds-rules-swept.md). Under a policy no packet missed the firewall, also when the bridge was stopped, and no spare rule was left 10 s after the last stop.
