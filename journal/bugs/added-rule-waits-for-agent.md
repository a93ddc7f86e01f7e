# added-rule-waits-for-agent

**Open. Found by** the author of [the fix](../lines-at-filters.md) that leaves it (a model).

**How it shows.** While the agent is down, the operator adds a rule for a port's address to the ingress filter. It binds the port's IP services at once, and its lines only when the agent is back.
Likewise a filter that passed everything goes on passing wrapped frames after it has been given its first rule on packets. With a running agent both last as long as one of its passes. A filter that is loaded with `replace-flows` is not affected: it drops those frames meanwhile.
On the kernel's datapath such a reload also deletes the [guards against misread packets](short-packet-opens-filter.md), which are then missing until the agent is back.

**Cause.** Lines are judged by flows that the agent derives from the operator's.

**Not fixed.** A lease on those flows would leak for its length, and stop every such line whenever an agent is down, as in an upgrade.

Nor can the operator's own flow judge the frame. For that its source must be the port's, so the customer's 48 bits must be kept across the filter. A patch port clears the registers, the stack and the connection's fields, and the mark has no room.
A copy with the port's source can be judged, but its verdict cannot get back to the frame: neither an `exit` nor an error passes back through a patch port. Nothing else in a bridge runs when a flow is added. So load such a filter with `replace-flows`, which fails shut.

**Test.** `TestARuleForAPortBindsItsLinesWhileTheAgentIsDead` in agent/internal/bridge, which is expected to fail.
