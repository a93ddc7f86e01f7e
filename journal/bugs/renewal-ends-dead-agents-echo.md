
**Test.** `lab/cases/ovs/renewal-ends-dead-agents-echo`.
