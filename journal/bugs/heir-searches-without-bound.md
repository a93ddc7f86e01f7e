# heir-searches-without-bound

**Found by** a tester (a model), in the [trial of writes](../writes-trial.md), before any release had it.

**How it showed.** On the reference network, 500 working services were removed and put again as pairs with a tight `max_cost`. The next rounds took 1,181, 759, 857 and 215 ms, in one run on four busy cores. Every repair waits for those.

**Cause.** Whether a removed service's path may stay depends on whether its heir has a route. That is asked while policies are enforced, where no bound on searches holds. The old path also stayed if it broke the heir's constraints.

**Fix.** At first a service with constraints inherited no path, and those rounds took 5, 33, 39 and 20 ms. But it then dropped its traffic when it got another last switch, so 0259bedd let it inherit again.
That commit's second reader asked for a count, and one round searched for 786 of 1,000 heirs' routes. Such heirs now have a bounded list, as other constrained services do.

**Test.** `TestManyConstrainedHeirsKeepToARoundsBoundOnSearches`.
