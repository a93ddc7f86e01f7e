# unheard-plan-pages-nobody

**Admitted** in the manual.

**How it showed.** Gates no longer lapse. So a dead agent's gate stays open to a neighbour that is revoked, and a path with no live agent goes on past a new policy. `audit` showed both, but the only alert was a ticket for a silent switch.

**Fix.** Each round counts the services that evade their policy and whose rules still lead to a delivery, and the gates that the plan does not allow. `CairnPlanNotInForce` pages on either after a minute.
Those services are on the round's agenda anyway. Gates are counted for 128 switches in each round, so the cost does not grow: a pass over 120,000 takes 38 s, by arithmetic.

To count every service that evades would page for a dead first switch whose path another hop has already stopped.

**Tests.** `TestAGateForARevokedNeighbourIsShownUntilItsAgentIsBack` and `TestAPathWithNoAgentIsShownUntilAnyOneIsBack` in lab/ovs, which also show that any one live agent is enough.
`TestAPolicyThatNoSwitchOfAPathHearsIsCountedUntilOneDoes` in internal/controller/forwarding, and deploy/alerts_test.yml.

**What is left.** Nothing but its agent changes a bridge. A revoked switch can reach the hosts behind a row of dead agents until one is back, or its cable is pulled.
