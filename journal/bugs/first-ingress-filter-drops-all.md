# first-ingress-filter-drops-all

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** A first ingress filter was added while the agent restarted. All traffic stopped for a while.

**Cause.** Only the old agent's memory said that the filter was a first one, and not a refill.

**Fix.** A filter with no record is a first one, and gets the flow for misses in the bundle that leads packets to it. See [filters-fail-shut](../filters-fail-shut.md).

**Test.** `TestAFirstIngressFilterThatAnAgentFindsPassesItsMisses` in lab/ovs, and the case `ovs/first-ingress-filter-drops-all`.

**Open again, with Cairn's own bridge.** The case, unchanged, lost 580 to 1,240 ms in 7 of 7 runs, against its limit of 500. The fix of [new-filter-skipped-without-agent](new-filter-skipped-without-agent.md) caused that:
the command shuts the port, so that no packet passes the new filter unseen, and only an agent opens it. The command itself took 0.55 and 1.04 s, and the agent then 70 to 90 ms.
Nearly all of the command's time is two waits for a pass of the revalidators, which comes every 500 ms when nothing changes.

**Fixed again.** The deletion of the flows starts a pass, but with a small cache that ends before the wait begins. While it waits, the command now sends a bundle each 5 ms that removes nothing, and each starts a pass.
Both waits stay, and so does the leak's fix. The case, unchanged, then lost 100 and 120 ms in two runs.
