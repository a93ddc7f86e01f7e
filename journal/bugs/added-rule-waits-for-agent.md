# added-rule-waits-for-agent

**Open. Found by** the author of [the fix](../lines-at-filters.md) that leaves it (a model).

**How it shows.** While the agent is down, the operator adds a rule for a port's address to the ingress filter. It binds the port's IP services at once, and its lines only when the agent is back.
Likewise a filter that passed everything goes on passing wrapped frames after it has been given its first rule on packets. With a running agent both last as long as one of its passes. A filter that is loaded with `replace-flows` is not affected: it drops those frames meanwhile.
On the kernel's datapath such a reload also deletes the [guards against misread packets](short-packet-opens-filter.md), which are then missing until the agent is back.

**Cause.** Lines are judged by flows that the agent derives from the operator's.

**Not fixed.** A lease on those flows would leak for its length, and stop every such line whenever an agent is down, as in an upgrade.

**Test.** `TestARuleForAPortBindsItsLinesWhileTheAgentIsDead` in agent/internal/bridge, which is expected to fail.
