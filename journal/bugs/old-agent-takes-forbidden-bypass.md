# old-agent-takes-forbidden-bypass

**Found by** the model that wrote [lawful-bypasses](../lawful-bypasses.md).

**How it shows.** For one round after a constrained path is laid, a cut at a switch with the sixth release's agent takes a bypass that the service must avoid.

**Cause.** That agent takes no exemption, and a link loses its bypass only once the view shows the path on it.

**Open.** It ends when the agent is upgraded.

**Tried.** Each rule of a constrained service took along a forced removal of its port's protection, and no protection was sent that any rule in the view forbade. The test below then passed. It was taken out again, for two reasons.

- With switches that report late, at least 19 of 300 seeds still failed. The likely cause is a first protection that is decided while a rule is unreported. Such an agent has no flow that could [carry a serial](trial-takes-forbidden-bypass.md).
- At a full table, that agent [aborts its bridge](refused-bundle-aborts-bridge.md) when one change removes a protection and adds a rule. The fix would have sent just that for every repair.

Sending the removal a round ahead avoids the second, but the planner then lays the bypass again whenever a round skips the rule. The one exact way is to give such a switch no bypass while any service has constraints, which would unprotect a whole network for the length of its upgrade.

**Test.** `TestANewPathMeetsNoForbiddenBypassAtAnOlderAgent`.
