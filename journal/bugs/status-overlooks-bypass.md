# status-overlooks-bypass

**Found by** [the trial with real packets](../protection-trial.md).

**How it showed.** With a paused agent on a path, `service status` said that a link had no bypass, while `audit` counted it as ready. The audit was right: a bridge fails over without its agent.

**Cause.** The status asked about the bypass of a usable link only. A link that is down in the view while both of its gates are open kept the default, which is none.

**Fix.** It asks for those too.

**Test.** `TestALinkBesideAPausedAgentStillCountsAsProtected` in internal/controller/forwarding. It was not played again on real bridges.
