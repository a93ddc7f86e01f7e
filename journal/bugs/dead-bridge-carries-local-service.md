# dead-bridge-carries-local-service

**Found by** a tester (a model), who held `service status` against packets under random faults, before any release.

**How it showed.** A service began and ended at one switch, whose `ovs-vswitchd` was killed. No packet arrived, and the service stayed `protected`, and `trace` said `delivered`.

**Cause.** An agent that lost its bridge reported only its links down. The ports' conditions come from a pass, and there is none without a bridge. Every other service crosses a link, which hid that.

**Fix.** When a session ends, the agent reports each port that a rule names as dark. The next session's first report takes that back.

**Test.** `lab/cases/ovs/dead-bridge-carries-local-service`.
