# unreported-turn-joins-pair

**Found by** `ovs/seeded-trial`, as "a diverse pair shared a switch", and by the fresh seeds 700724 and 700780 of `TestNoPairSharesARiskAfterAnyRound`.

**The judge.** It also counted the packets of a half that was down, which died at the switch that the other had taken. I (a model) guessed that this was all. But a judge of only the packets that came out still saw both halves arrive through b and f2, for 64 ms after a drain and a cut. After the fixes it saw none, in one run of a million frames. Its second readers were two other models, the lead and the fixer of the manual.

**Causes.** The trial's logs do not say which of the first two it was. The simulator shows each.

| Cause | Fix |
|---|---|
| A path that the view has broken, as by a drain, may still carry. The partner turned onto it, and it was stopped only afterwards. | It is stopped first. That repair takes one more round, and a working path no longer moves there for a lower cost. |
| One half had been turned, and the other was turned before that was reported. | A turn takes along a forced drop for a partner that the view shows as dropping. |
| One half got a lost rule back in the round in which the other turned onto its path. | That path is stopped, or if it is being rejoined, the turn waits. |
| The two were turned at different switches, and the earlier had not reported that. | A turn waits until the partner has no unused rule, newer than its working path, at a switch of the new way. It removes those, so the unreported turn leads nowhere, and its switch need not answer. That costs a round where the partner has such rules. |

With late switches, 1 of 80 seeds put a pair on one risk before that last fix, and none after it, but 2 of 255 fresh seeds still did, for two rounds each. Those were not traced. The halves were down for as long: 79,239 rounds against 79,273. In its first form either half also kept the other from laying those rules again, and a dead switch at the second's fork then kept the first down. Now only the first does.

**Open.** Two ways that share a duct and no switch still do so until the earlier switch reports or takes its drop. The partner's rule for that link may be the unreported one itself, and those around it may be at switches that do not answer.
An exact fix would have each turn wait for an acknowledgement from the partner's switches, so a dead agent on one half would keep the other down. It was not built. By the code, a turn of the second can also meet rules that the first lays again in the same round.

**Tests.** `TestAPairStaysOutOfOneDuctWhileASwitchThatHasTurnedIsSilent` shows what is open. The fixes have `TestAPairStaysApartWhileASwitchThatHasTurnedIsSilent`, `TestLateSwitchesPutNoPairOnOneRisk`, `TestOneOfAPairTakesItsPartnersSwitchOnlyOnceThatPathIsStopped`, `TestTheTurnOfOneOfAPairUndoesItsPartnersUnreportedOne`, and those seeds. The lead, a model, was the second reader of the change to their helper.

**With source routes.** Fixed. Each half reserves its ways in its egress rule before its ingress turns, so an unreported turn changes nothing. The test of the duct is now in internal/controller/paths, and passes.
