# A voter that falls behind with idle cores

**Problem.** On separate machines, with two controllers down in the national storm, the slowest reports waited 500 ms between their cut and its prepare votes, for seconds on end. Each controller had three cores idle.
By its profile, making blocks took 13 to 15% of one core, and the loop 25%. So no serial step was short of CPU, and I looked for a window: a bound on how much may be under way, divided by a delay.

The simulator can stretch each delay by itself. These are the national round trips, with c1 and c2 dead and 200 blocks a second, on one seed. Cells are the median and the p99 in ms, after two seconds of it.

| Mean wait | As it was | 16 blocks in the making |
|---|---|---|
| None | 110, 120 | 110, 120 |
| 5 ms for each job | 118, 139 | 119, 143 |
| 10 ms for each job | 161, 252 | 129, 165 |
| 15 ms for each job | 831, 1,293, and rising | 141, 207 |
| 15 ms for each sync | 174, 269 | the same |
| 30 ms for each sync | 245, 383 | the same |
| 60 ms for each sync | 417, 726 | the same |

**Jobs.** Only two blocks could be in the making, so a voter made at most two for each trip from the loop to a worker and back. That was meant for full blocks, which take 10 ms each. Small ones may now queue, up to 16 or a full block's length.
I did not measure the real trip on those machines, so this is one possible cause of their delay, and not a proved one.

**Syncs** are the other. With no controller to spare, each round of votes waits for the slowest of five disks, and for two of its syncs: the one under way, and its own. So the median grows by five times the mean sync, and the p99 by ten.
A checkpoint that slows one disk's syncs to 60 ms would explain the figure as well. The protocol cannot hide that, since a vote must be on disk before it leaves.

| Idea | Result |
|---|---|
| Make blocks up to 256 past the lock, and not 64 | No gain at any of these waits, nor at syncs of 100 ms. Dropped. |
| The leader spaces its cuts while votes are late | Not built. The blocks' fixed cost is not what lacks, and each millisecond of spacing comes out of the leader's deadline. |
| Prepare the order, and sign the root only in the commit vote | Not built; see below. |

## Applying beside the prepare round

That would take the making of a block off a report's way for up to one hop. The first rows bound what it can hide: a wait of 5 ms in every job costs 9 ms at the median, and one of 15 costs 31.
In a failover the backlog takes longer to apply, but the gain is still at most the hop, which is 30 ms. It hides no sync, and the syncs are what the table shows to be dear.
Against that, a lock would no longer name a root. Headers, openings, recovery, catch-up and every model rest on that, and the earlier release must run beside this one. With free CPU two crashes now cost 197 ms, against a target of 300, so the protocol is not what misses it.

## A lead: a prepare vote with no sync

Only the vote to commit needs the block on disk. A prepare vote is synced so that a restart cannot prepare a rival in the same term. A controller could instead sync, well ahead, that it may prepare up to some height in this term,
and after a crash prepare nothing below that. This would take one of the two syncs off every report. But the vote counter, by which old disks are found, would need the same treatment, a restart beside two dead controllers would cost a change of leader,
and the earlier release would misread such a folder. Not built.

## The replica's own CPU

`BenchmarkLoop/1k` gives 0.33 to 0.36 ms for a block with warm caches, against 0.9 in a drill. Signing is 14% of it and verifying 11%, and nothing else is over 6%.
No longer searching pings for padding, and plain arithmetic for the budgets, gave 316, 337 and 338 µs against 359, 354 and 331, in turn on busy cores. That is within the noise. Not listing the holders of blocks that are at hand took the allocations from 298 to 284 for each report, over all seven. What is left is flat, so only fewer blocks or fewer turns would cut it much.
