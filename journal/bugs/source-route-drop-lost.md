# source-route-drop-lost

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A prefix had a route for all, and a `prohibit` for some sources. No flow showed the drop.

**Cause.** The two were merged, and a drop showed only if it was the only way.

**Fix.** They are two flows. The trace, and no longer the agent, knows that Linux may pass over the one for all. A drop among several next hops is the action `drop_some`.

**Test.** The case `routers/source-route-drop-lost`, and `TestRoutesAndRulesBecomeFlows`.
