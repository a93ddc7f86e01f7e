# unreported-turn-joins-pair

**Found by** `ovs/seeded-trial`, as "a diverse pair shared a switch", and by the fresh seeds 700724 and 700780 of `TestNoPairSharesARiskAfterAnyRound`.

**The judge.** It also counted the packets of a half that was down, which died at the switch that the other had taken. I (a model) guessed that this was all. But a judge of only the packets that came out still saw both halves arrive through b and f2, for 64 ms after a drain and a cut. After the fixes it saw none, in one run of a million frames. Its second readers were two other models, the lead and the fixer of the manual.

**Causes.** The trial's logs do not say which of the first two it was. The simulator shows each.

| Cause | Fix |
|---|---|
| A path that the view has broken, as by a drain, may still carry. The partner turned onto it, and it was stopped only afterwards. | It is stopped first. That repair takes one more round, and a working path no longer moves there for a lower cost. |
| One half had been turned, and the other was turned before that was reported. | A turn takes along a forced drop for a partner that the view shows as dropping. |
| One half got a lost rule back in the round in which the other turned onto its path. | That path is stopped, or if it is being rejoined, the turn waits. |

**Open.** The drop and the turn are one change only at one switch. If the two are turned at different switches, they share a risk until the earlier switch reports or takes its drop. An exact fix would have each turn wait for an acknowledgement from the partner's switches, so a dead agent on one half would keep the other down. It was not built.

**Tests.** `TestAPairStaysApartWhileASwitchThatHasTurnedIsSilent` shows what is open. The fixes have `TestOneOfAPairTakesItsPartnersSwitchOnlyOnceThatPathIsStopped`, `TestTheTurnOfOneOfAPairUndoesItsPartnersUnreportedOne`, and those seeds.
