# audit-equal-priority

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** Of two overlapping flows with one priority the bridge took the shorter prefix, round the firewall. `audit` followed the longer, and was clean.

**Cause.** The tracer stopped at the first flow that surely matched. OpenFlow leaves the choice among equals open.

**Fix.** It goes on through every flow of that priority.

**Test.** The case "two of one priority" of `TestAuditFindsWhatOtherRulesDo` in internal/state/trace, which fails on the code before.

**Cost.** `audit` may report a way that this bridge does not take today.
