# upgrade-by-reboot-shuts-ingress

**Found by** a model tester of tenants and filters.

**How it showed.** A bridge with an ingress filter ran the released agent. The agent and `ovs-vswitchd` were stopped, as in a reboot. The same filter was put back, and the new agent started. The service carried 0 of 20 packets 15 s after its rules were back. It showed in 2 of 2 runs, and not in 1 control. The case needs the released programs in `RELEASED`.

**Promise.** Misses are dropped only until the table holds the same flows again, and services carry after an upgrade.

**Class.** drop.

**Cause.** The released agent leaves `cairn-had-ingress-filter` and no digest. `reviewIngress` in `agent/ovs/ingress.go` finds no table equal to an empty digest, so the filter stays lost until an operator acts.

**Test.** The case `ovs/upgrade-by-reboot-shuts-ingress`. It is not fixed.

**Test.** `lab/cases/ovs/upgrade-by-reboot-shuts-ingress`.
