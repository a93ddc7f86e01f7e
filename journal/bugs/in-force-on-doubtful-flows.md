# in-force-on-doubtful-flows

**Found by** a tester (a model), by reading, and then against a stand-in cluster.

**How it showed.** `plan apply` said "It is in force" whenever the certified flows showed no way round the waypoint. That was also so for a contested switch, whose flows may be a twin's,
for one that was late, full or not surveyed since a recovery, and for a packet sent to a group. `trace` and `audit` doubt all of those.

**Cause.** The check had two answers, and needed a third.

**Fix.** Such a service is doubtful, by the same test as in `trace`, and `apply` says "NOT YET KNOWN TO BE IN FORCE". A way that is lost from sight only after its waypoint is not doubted.

**Tests.** `TestAServiceIsDoubtfulIfTheFlowsCannotTell` in internal/cli/read; `TestApplySaysWhetherAPolicyIsInForce` in internal/cli/operate.
