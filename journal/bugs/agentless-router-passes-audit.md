# agentless-router-passes-audit

**Found by** the model that wrote [router-bypass-unseen](router-bypass-unseen.md), as a limit of that design. Another model then reproduced it.

**How it showed.** All 20 packets went round the firewall by a router with no agent, and `audit` ended with 0.

**Cause.** A region's prefixes are taken to be its routers' own subnets, and not those that they route out of the view.

**Fix.** A prefix that a region's router hands to a gateway outside the view counts as that region's. A default route does not, or no network with two uplinks could be called sound.

**Test.** The case `routers/agentless-router-passes-audit`, and `TestAWayBetweenRoutersThatTheViewCannotSeeIsNotCalledSound`.
