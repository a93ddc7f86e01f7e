# audit-assumes-miss-drops

**Found by** the tester of the last fixes (a model), on real bridges, from a lead of the tester of gates.

**How it showed.** After `ovs-ofctl -O OpenFlow11 mod-table br0 0 continue`, a flow in table 1 sent 20 of 20 packets round the firewall. `audit` exited with 0 and counted nothing as
unfollowed. With a `goto_table` flow in place of the setting it reported the bypass.

**Cause.** A trace ended where no flow matched. Open vSwitch still has the per-table setting of OpenFlow 1.1, and the view holds only flows.

**Fix.** After a miss on a bridge, audit also looks in the next table that has flows. That way is in doubt, as is one over a link that is down, so a bypass on it counts as `unfollowed`.

**Test.** `TestAuditCountsWhatMayGoRoundTheFlowsThatItFollows` in internal/state/trace.

**Cost.** One more look-up for each later table after a miss. A bridge whose tables drop their misses is counted too, if a later table would make a bypass; a flow that drops at priority 0 ends that.
`trace` still ends at the miss, and a loop that needs the setting is not counted.

**Not chosen.** Reporting the setting would make audit exact, but takes a second version of OpenFlow in the agent and a new record in the view.

**Built since:** see [audit-exits-clean-in-doubt](audit-exits-clean-in-doubt.md).
