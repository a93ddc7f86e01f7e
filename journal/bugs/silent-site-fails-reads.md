# silent-site-fails-reads

**Found by** the second tester of the clients and connectors (a model), by reading the fix of unlit-links-fail-reads, and then on the reference network without flows.

**How it showed.** The switches of one site lost the controllers, and then those of two. Once they were absent, one controller gave 1,829 and then 684 routes a second, where it had given 7,128.
Of 30,000 verified reads at 2,000 a second, 18,331 and 24,881 failed, and none before. All seven shared three cores, so with cores of their own fewer would fail. But 684 is below the 857 that each must sign.

In a benchmark, a CPU-second gave 85,000 routes with all heard, 7,000 with one region of twelve absent, and 2,100 with four.

**Cause.** An unvouched link weighs 2^44 and its cost, but the bounds take it for 2^25. They then say next to nothing of a route that must cross one, and new bounds are no better.

**Open.** `TestASilentSiteLeavesSearchesGuided` in internal/state/route shows it.
