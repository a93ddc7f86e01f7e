# rules-outlive-their-cluster

**Found by** the tester of the clients and connectors (a model), on real bridges.

**How it showed.** A trial cluster carried a service straight to another region. The cluster was founded anew for the same bridges, with a firewall
policy and no service. The old rules stayed, the new agents opened the gates for them, and 20 of 20 packets missed the firewall. With one unrelated
service in the new plan, the old rules were removed. A recovery from a backup older than the first service should do the same; that was not run.

**Cause.** The controllers decide nothing unless their plan has ever had a service, whatever rules the switches report.

**Fix.** A plan that has never had a service has one round in each cycle of 2.56 s, which removes every rule. A bridge with more of them than the
controllers will index is thinned by 4,096 a cycle, doors first.

**Test.** `TestRulesFromAnotherClusterAreRemoved` in internal/controller/forwarding.

**Cost.** Every cluster now compares two versions' trees once a cycle. The first round reads only each switch's flows at Cairn's priorities, not the whole tree.
