# old-agent-takes-forbidden-bypass

**Found by** the model that wrote [lawful-bypasses](../lawful-bypasses.md).

**How it shows.** For one round after a constrained path is laid, a cut at a switch with the sixth release's agent takes a bypass that the service must avoid.

**Cause.** That agent takes no exemption, and a link loses its bypass only once the view shows the path on it.

**Open.** No fix was built. It ends when the agent is upgraded. The planner of bypasses would have to heed paths that are still being laid, and each turn wait for it.

**Test.** `TestANewPathMeetsNoForbiddenBypassAtAnOlderAgent`.
