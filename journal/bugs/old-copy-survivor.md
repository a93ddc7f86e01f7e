# old-copy-survivor

**Found by** a reviewer (a model), on real controllers, with nobody lying. [recovery-trusts-survivors](recovery-trusts-survivors.md) had listed it as not covered.

**How it showed.** Two controllers were down while a policy was certified. One site was then lost, and two others came back on snapshots from before the policy. `recover draft` said "It gives up nothing". The policy was gone, and a linearizable
route missed the firewall. A switch that had seen the lost version called the order void, in its own log only.

**Cause.** The draft weighed only the survivors' files, and all four were from before the policy. The desk and the switches knew better, and were not asked.

**Fix.** The desk keeps receipts, and `draft` holds its view against them. It also counts the peers' votes that each survivor has stored. Without receipts the switch's certificate halts the new controllers before their first vote.
See [voiding an order](../voiding-an-order.md). The text now says what the claim rests on, and never that the order gives up nothing.

**What is left.** With no receipt, archive or witness in reach, nothing can tell. More survivors on old disks than the draft allows for are more faults than it can bear.

**Tests.** `TestADraftNamesTheChangesThatItWouldLose` on real programs, `TestADesksReceiptExposesSurvivorsOnOldDisks`, `TestAPeersVoteExposesAnOldCopy`, and `TestWhichOfASwitchsCertificatesHaltARecoveredCluster` in the simulator.
