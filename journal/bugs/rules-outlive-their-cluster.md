# rules-outlive-their-cluster

**Found by** the tester of the clients and connectors (a model), on real bridges.

**How it showed.** A trial cluster carried a service straight to another region. The cluster was founded anew for the same bridges, with a firewall
policy and no service. The old rules stayed, the new agents opened the gates for them, and 20 of 20 packets missed the firewall. With one unrelated
service in the new plan, the old rules were removed. A recovery from a backup older than the first service should do the same; that was not run.

**Cause.** The controllers decide nothing unless their plan has ever had a service, whatever rules the switches report.

**Test.** `TestRulesFromAnotherClusterBringARound` in internal/controller/forwarding.

**Open.**
