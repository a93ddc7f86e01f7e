# silent-site-fails-reads

**Found by** the second tester of the clients and connectors (a model), by reading the fix of unlit-links-fail-reads, and then on the reference network without flows.

**How it showed.** The switches of one site lost the controllers, and then those of two. Once they were absent, one controller gave 1,829 and then 684 routes a second, where it had given 7,128.
Of 30,000 verified reads at 2,000 a second, 18,331 and 24,881 failed, and none before. That run shared its cores with other work. A second had them to itself: 46,342 routes a second fell to 3,579 and 983,
and about 17,000 reads failed both times. With no site cut off, none did. All seven controllers shared three cores, and each must sign 857 routes a second, so with cores of their own they might just have kept up.

In a benchmark, a CPU-second gave 85,000 routes with all heard, 7,000 with one region of twelve absent, and 2,100 with four.

**Cause.** An unvouched link weighs 2^44 and its cost, but the bounds take it for 2^25. They then say next to nothing of a route that must cross one, and new bounds are no better.

**Fix.** The bounds stay 32 bits wide, and an unvouched link counts in them as 2^25 and its cost. So the high bits of a distance count such links, and the low bits add up costs. A search
widens each bound again, with 2^44 for each link (`envelope.weight`). That is sound only while costs cannot carry into the high bits, so an envelope notes when the costs in any distance reach 2^22, and its bounds are then used as before.

| Absent regions, of twelve | Routes a CPU-second, before | After |
|---|--:|--:|
| none | 75,000–89,000 | 102,000–109,000 |
| one | 8,900–12,100 | 76,000–92,000 |
| four | 2,400–2,900 | 58,000–82,000 |
| eleven | 970–1,080 | 35,000–64,000 |

Those are four spans of 2 s each, on a shared machine, so the first row shows only noise. `BenchmarkStorm/meridian`, three times in turn, gave 93,000 to 106,000 before and 104,000 to 107,000 after.

**Cost.** A search's labels grow from 24 to 32 bytes a node. Where routes cost over four million, or cross more than 16 unvouched links, the bounds still say little of the crossing.

**Considered.** A smaller penalty in the search itself changes answers: a path with fewer crossings may cost any amount more. Capping the costs in every sum needs no flag, but would weaken the bounds of a network with dear links and no silent switch.

**Tests.** `TestASilentSiteLeavesSearchesGuided` in internal/state/route. `TestRoutesMatchDijkstra` fails if the note on dear costs is ignored, and passed 6,000 seeds with it.

**On the real cluster, after the fix** (the same tester, seven controllers on three cores). With one site absent, 124 of 30,000 reads failed in the first 20 s after the marks, and then none, at 41,000 to 61,000
routes a second. With a second site's marks still coming, 12,080 failed. With both absent none did, but one controller gave only 2,830 a second, and that run ended there. So searches are still slow for a while after new marks.

**Tried for that, and dropped**. A benchmark marked two sites in twelve roll calls each, with 4,300 searches between calls. Routes a CPU-second fell to about 3,000 at the last calls, and were back over 47,000
within two more spans. Old bounds know nothing of new marks, as they know nothing of a cut, until they are built again. Counting all the work of such bounds as excess gave 2,200 to 2,900 at the same calls, so it was not kept.
3,000 is over three times what a controller must answer at 2,000 verified reads a second, if it has a core for them. The tester's had under half of one for everything.
