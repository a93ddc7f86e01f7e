# upgrade-by-reboot-shuts-ingress

**Found by** a model tester of tenants and filters.

**How it showed.** A bridge with an ingress filter ran the released agent. The agent and `ovs-vswitchd` were stopped, as in a reboot. The same filter was put back, and the new agent started. The service carried 0 of 20 packets 15 s after its rules were back. It showed in 2 of 2 runs, and not in 1 control. The case needs the released programs in `RELEASED`.

**Promise.** Misses are dropped only until the table holds the same flows again, and services carry after an upgrade.

**Class.** drop.

**Cause.** The released agent leaves `cairn-had-ingress-filter` and no digest. `reviewIngress` in `agent/ovs/ingress.go` finds no table equal to an empty digest, so the filter stays lost until an operator acts.

**Not fixed.** With no digest, the agent cannot tell the whole filter from a part. To accept whatever it finds would bring back `slow-refill-opens-filter` for that boot, so that was not built, and the bridge drops. An operator avoids it by running the new agent once before the reboot, or ends it by removing `cairn-had-ingress-filter`.

**Closed.** A filter now has a bridge of its own, where a miss always drops. So a part of it passes no more than its flows say, and there is no digest to lack. `cairn-agent move` reads the old agent's record, and marks the ports as filtered though the flows are gone.

**Test.** The case `ovs/upgrade-by-reboot-shuts-ingress`.
