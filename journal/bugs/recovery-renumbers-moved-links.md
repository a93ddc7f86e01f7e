# A recovery from before the finalizing renumbers the links of moved switches

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A link was planned after the backup of an upgrade's first step. The switches were moved, and the cluster was then recovered from that backup. All of a service's packets crossed the switch that it avoided.

**Cause.** Under rules 3 a link's number is its place in the present wiring. An agent took those numbers under any rules, and kept its source routes.

**Fix.** In a cluster that has had a recovery, an agent takes numbers only from a version that it has proved to be under rules 4 or later. Until then its driver keeps those that it has, and a gate opens only for the neighbour that it last had, since a kept number names a port.
Finalizing again would bring the same clash, with old headers still about. So that change numbers anew each switch that is moved or not back, past what the lost versions may have given.

| Rejected | Why |
|---|---|
| Dropping all numbers under rules 3 | It stops every working path, until the operators finalize. |
| A record of numbers under rules 3 | Stored blocks must give their roots. |
| Numbering every switch anew | A cluster with a recovery years ago would get longer headers for nothing. |
| The rules in every proof of the wiring | Each boot of each cluster would pay for the plan's head. Now only a recovered cluster asks. |

**Cost.** In a recovered cluster, an agent's first gates wait for one more query. Under rules 3 it asks every 5 s, and a switch that reboots carries no service. The new numbers take two or four nibbles of a header, where most took one.
As [before](recovery-reuses-adjacency.md), a history that gave out more than 16 numbers at one switch for each epoch can still collide.

**Tests.** `TestAfterARecoveryASwitchTakesNoNumbersUntilTheyAreFinal` in internal/switches/reporter, `TestFinalizingAgainAfterARecoveryGivesNoLostNumber` in internal/state/adjacency, and the case.
