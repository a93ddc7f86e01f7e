# overfull-table-has-no-sentry

**Found by** the model that fixed [full-table-has-no-sentry](full-table-has-no-sentry.md). It is what that fix leaves.

**How it showed.** As there, but with table 0 over its limit, and not just at it, when the agent comes. A tenant then has neither a sentry nor the flow that stands in for one.

**Cause.** Open vSwitch refuses even an exchange of flows in such a table.

**Fix.** In [Cairn's own bridge](../pipeline-contract.md) a packet that matches no flow is dropped, so safety needs no room.

**Test.** The case `ovs/overfull-table-has-no-sentry`.
