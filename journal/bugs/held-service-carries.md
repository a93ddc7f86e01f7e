# A held service counted as carrying

**Found by** a model, while it fixed [lost-hand-over-goes-round](lost-hand-over-goes-round.md).

**How it showed.** After a lost hand-over the agent dropped the service's prefix, and the status said that it carried.

**Cause.** The hold is a flow in the operator's bridge, and the status reads only entries.

**Fix.** The agent reports a condition for each prefix that it holds. The service is `down`, with the reason `held`.

**Test.** `TestAHeldServiceIsDown` in internal/query/census, and `TestAServiceWhoseHandOverIsLostIsHeldUntilThatIsBack` in agent/internal/bridge.

**Cost.** A controller of 17bc9f12 passes over the condition, and its `audit` says that it cannot read the switch while a prefix is held. A service with no waypoint is never held, so its lost hand-over still shows only in `audit`.
