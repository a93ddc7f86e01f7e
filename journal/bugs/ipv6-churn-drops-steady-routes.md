# ipv6-churn-drops-steady-routes

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** While other IPv6 routes came and went, certified versions lacked routes that the kernel had all along.

**Cause.** A dump can skip routes when the tree changes, and the agent took what it lacked for gone.

**Fix.** A known IPv6 route changes with no event only if eight dumps in a row say so, or fewer of which two are the same throughout. That makes a miss very unlikely, but not impossible. A look-up of the route would prove nothing where a longer one hides it. An interface that a dump lacks is asked for by its index.

**Test.** The case `routers/ipv6-churn-drops-steady-routes`, and `TestARouteThatOneDumpSkipsStays`.
