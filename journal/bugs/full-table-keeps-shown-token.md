# full-table-keeps-shown-token

**Found by** a model tester of the fixes for bridges and routers.

**How it showed.** The agent of e restarted while its table 0 was full, and logged "the gates keep their tokens". The limit was then lifted. Frames with the token from before still passed the firewall by 10 s later, in 2 of 2 runs. The control, with room, passed. In an upgrade with room for two flows, five of six bridges kept their tokens.

**Promise.** An agent that starts gives each gate a new token, and admits the old one only until the neighbour has changed over.

**Class.** hole. The area is ovs. It is what the fix of `shown-token-stays-good` has left.

**Cause.** `renewing.Gates` adds all former gates in one bundle, which needs room for one flow for each link. If that is refused, the run never tries again.

**Fix.** In a full table the agent exchanges each gate outright. That loses packets until the neighbour's agent hears the new token. A table that is over its limit refuses even that, and the agent logs an error.

**Test.** `TestAFullTableKeepsNoTokenFromBeforeARestart` in agent/ovs, and `lab/cases/ovs/full-table-keeps-shown-token`.
