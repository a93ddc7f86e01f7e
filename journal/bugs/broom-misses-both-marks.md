# broom-misses-both-marks

**Found by** the fixer of [broom-misses-marked-entries](broom-misses-marked-entries.md) (a model), as what that fix leaves. Another model showed it on a real bridge.

**How it showed.** The bridge has an operator's flow that matches the whole of `pkt_mark` and of `ct_mark`. A narrow cached entry then goes on forwarding after every rule has been made to drop, as in
[cached-flow-outlives-rule](cached-flow-outlives-rule.md).

**Cause.** The broom has an entry deleted by looking at a bit that the entry ignores. This entry ignores none of the broom's. And each move of the broom added a flow, which a table that is over its limit refuses.
Both come from sweeping by a flow, in a table that the operator shares.

**Fix.** The broom is gone, and was never released. The agent sends `revalidator/purge`, `dpctl/del-flows netdev@ovs-netdev` and `revalidator/purge` to the control socket of `ovs-vswitchd`, in one write.
Each of the two commands had been turned down alone, and each makes up for the other's fault:

- A purge passes over an entry that a revalidator has locked. The deletion passes over none.
- The deletion leaves the revalidators' records, which keep their packets on the slow path. The second purge removes those. The first credits the entries' packets to the flows' counters.

One more sweep follows a second after the last. By reading, a revalidator may have worked out an entry's actions for one change, and write them after the next change's sweep, into the entry that has taken its place.

The agent sweeps only where the defect is: the database says `datapath_type=netdev`, and OpenFlow's description of the switch gives a release before 3.0.5, or 3.1.0 to 3.1.2, or one that cannot be read. Other bridges
need no new socket, and are rid of the broom's flow, its reports and its condition on the marks. Where sweeps are needed and fail, an agent that installs does not start, or gives the bridge up until they work.
The socket has the owner and mode of the bridge's own, and is in the same folder, so the unit in deploy/ is unchanged. The agent reaches no bridge over TCP.

**Tests.** In agent/ovs/cache_test.go, the overlap now has a flow for the whole of both marks. `TestAFirstRuleThatDropsLeavesNoWayInTheCache`, `TestAnAgentThatOnlyReportsLeavesNoRuleInTheCache` and
`TestATableThatIsOverItsLimitLeavesNoWayInTheCache` fail with the broom. The others there cover the releases, a missing socket, a failed sweep and the second sweep.
On a real bridge with two revalidators and no polling thread, 859 changes and sweeps in 15 s lost none of 67,300 packets.

**Cost.** The daemon's main thread sweeps, and it also carries keep-alives. The broom left that work to the revalidators. On two busy cores, in one run each:

| Entries in the cache | 100 | 10,000 | 50,000 | 200,000 |
|---|---|---|---|---|
| A sweep, in ms | 1 | 25 | 121 | 1,457 |

So on an affected release with a very large cache, a change of rules can take the bridge's links down for a moment, unless `keep_alive_ms` is raised. A sweep also empties the cache of the daemon's other bridges, and the daemon
logs warnings about entries that went while it looked at them. An installation that hides the control socket has an upgrade step.

**Tried, and turned down.**

- `dp_hash` for the broom, again. It failed because Open vSwitch refuses any flow from a controller that matches it. The agent is one more OpenFlow client, so every field that it may match, an operator may match whole.
- Giving up a bridge whose table is over its limit. Such a bridge would no longer get its drops.
- `revalidator/pause` round the purge, as later releases do inside it. An agent that is killed before it resumes them would leave the cache frozen.
- `revalidator/wait` in place of the second's delay. It is refused when the daemon has both a kernel and a userspace datapath.

**Not covered.** Polling threads (DPDK, AF_XDP) were not tested, nor any release but 3.1.0. The list of releases is from Open vSwitch's history. A revalidator that stands still for over a second between working out an entry and
writing it would outlast the second sweep; that is by reading, and was never seen. As before, nobody sweeps after changes among the operator's own flows below Cairn's priorities, or when a lease lapses under a dead agent. The second was [a bug](cached-gate-outlives-lease.md), and is fixed.

**Tried since** by the tester of the last fixes (a model), on the real programs and Open vSwitch 3.1.0. The lapse under a dead agent is real: see [cached-gate-outlives-lease](cached-gate-outlives-lease.md). All of these held:

- Three kills of `ovs-vswitchd` that left their sockets, a clean exit, and a pause of 35 s during which a policy was certified.
- An agent with no capabilities and a read-only folder of sockets, though not under systemd. A control socket that was taken away and put back.
- An idle agent swept nothing in 10 s. One that only reports swept twice after it removed the rules, and not after an operator's change.
- Two bridges and agents on one daemon with four revalidators, and 3,000 cached flows: 469 sweeps in 25 s lost none of 200,000 packets. A run of 90 s that shared its four cores with a second cluster lost 12%, and had no control. The daemon never crashed.

**Later.** Changes of the operator's own flows are swept too, at most once a second, since a sweep holds up keep-alives. `TestAnOperatorsFlowThatDropsLeavesNoWayInTheCache` fails without that. The other tests made their overlap by such a change, so their sweeps now
reach nothing until it stands.
