# audit-misses-flow-above-fence

**Found by** the tester of the last fixes (a model), on real bridges, from a lead of the tester of gates.

**How it showed.** A service's first switch had the flow `priority=65535,in_port=host,mpls,actions=output:e`. Its host sent the service's last label, and 20 of 20 packets arrived without
passing the firewall. `audit` exited with 0 and counted nothing as unfollowed. At priority 5 the fence dropped them all. That priority is reserved for Cairn, but audit is there to find others' mistakes.

**Cause.** Audit tried a switch's fence only with the labels of that switch's own rules, and asked only whether they reached those rules. This flow hands on a label that a neighbour has the rule for.

**Fix.** Another's flow counts as `unfollowed` if it may take MPLS frames at or above the fence's priority: in table 0 from an untrusted port, unless it drops them, and in the lease's table at all.

**Test.** `TestAuditCountsWhatMayGoRoundTheFlowsThatItFollows` in internal/state/trace.

**Cost.** One comparison for each flow.

**Not chosen.** Reporting it as a missing fence would fail the audit for a harmless flow whose further conditions rule out a service's label.
