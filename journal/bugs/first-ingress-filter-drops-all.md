# first-ingress-filter-drops-all

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** A first ingress filter was added while the agent restarted. All traffic stopped for a while.

**Cause.** Only the old agent's memory said that the filter was a first one, and not a refill.

**Fix.** A filter with no record is a first one, and gets the flow for misses in the bundle that leads packets to it. See [filters-fail-shut](../filters-fail-shut.md).

**Test.** `TestAFirstIngressFilterThatAnAgentFindsPassesItsMisses` in lab/ovs, and the case `ovs/first-ingress-filter-drops-all`.
