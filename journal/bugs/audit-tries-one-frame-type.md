# audit-tries-one-frame-type

**Found by** the tester of the fixes to links and gates (a model), by reading the fix of audit-skips-other-frames, and then on real bridges.

**How it showed.** An edge switch sent IP to the firewall, dropped ARP, and passed all other frames straight east. Twenty MPLS packets from a host missed the firewall,
and `audit` was clean with nothing unfollowed. So too without the ARP flow, if only a later switch named the label.

**Cause.** One ARP frame stood for all that is not IP. Prefixes were split wherever a table on the way told their parts apart, but types and labels were not.

**Fix.** One rule for all kinds (internal/state/trace/kind.go): each table that is met adds the packets at which it starts or stops treating them alike. For frames those are
each plain label, each type that it names, and the next type.

**Test.** Three rows of `TestAuditSeesWhatABridgeDoes` in internal/state/trace.

**Cost.** One pass over each table that is met, for each port at which a flow takes any frame or any label.

**Not chosen.** Following every flow that names a type both ways is shorter. But it joins one switch's ARP flow to the next one's PPPoE flow, and reports bypasses that no frame takes.
