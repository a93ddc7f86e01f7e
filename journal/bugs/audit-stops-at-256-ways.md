# audit-stops-at-256-ways

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** Below 300 flows that each dropped a TCP port, one sent the rest round the firewall. `audit` exited with 0, and counted nothing as unfollowed.

**Cause.** Past its limit on ways, the tracer left the loop over a table's flows without a word.

**Fix.** It ends a way as unknown there. And an audit follows only one of the flows of a look-up that act alike, so the 300 drops are one way and the bypass is found.

**Test.** `TestAuditLooksBelowManyConditionalFlows` in internal/state/trace, which fails on the code before.

**Cost.** Each candidate flow is compared with those already followed, at most 256.
