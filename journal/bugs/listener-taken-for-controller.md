# listener-taken-for-controller

**Found by** a review of the last release (a model), on a real bridge.

**How it showed.** A `standalone` bridge had a `ptcp:` listener. The agent advised `set-fail-mode secure` with no warning, and that emptied the operator's table.

**Cause.** The agent counted every row of the bridge's `controller` column. Open vSwitch counts the primary ones: those that it calls, unless `type` says otherwise.

**Fix.** The agent counts as it does. Open vSwitch may also refuse a controller on a Unix socket, so with only such a one the agent warns that it may.

**The same mistake elsewhere.** `disable-in-band=True` is valid, and was refused; the value is now read without regard to case. Raising the links' MTU raised the bridge's own, which follows its least port; the agent now first fixes `mtu_request` on the
internal ports, which therefore no longer follow. A lease lasted 20 s under `max-revalidator=10000`; [there are no leases](../link-tokens.md).

**Tests.** `TestTheAgentWarnsIfItsCureEmptiesTheTable` holds the warning against what a real bridge then does, for nine settings. `TestTheAgentTakesNoBridgeWhoseHiddenFlowsFlood` and `TestRaisingTheLinksMTULeavesTheBridgesOwn` have the others. Each fails without its fix.
