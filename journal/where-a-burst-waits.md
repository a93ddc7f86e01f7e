# Where a burst waits, and a failover that does not linger

The reference storm's p99 was about 100 ms against a target of 65, and 180 with two crashes against 140. Drills ran on one 32-core Xeon virtual machine, whose disk other work also used.

## With no faults, little of it is the controller's

I expected one stage to stand out. None does. In twelve bursts of 900 to 4,200 reports, the slowest took 35 to 60 ms from signing to receipt, where a calm report of the far site takes 42.
The simulated switches were 19 to 39 ms late in signing them.

`perf`, with calm periods taken from those of bursts, gave about 17 µs for one more report at one controller: 30% verifying, 28% editing the tree, 14% reading datagrams, and 3% the loop.
An execution trace showed the loop busy for 40% of the time, in 5,000 turns a second. A collection took 6 to 9 ms.

The long tails were the disk's. They lie evenly in the three steps that wait for a sync, and one trace caught a sync of 180 ms with no checkpoint near.
I first blamed checkpoints, which all seven write at one moment. At the national size those went with waits of about 45 ms more.

A normal day took 0.51 core on average and 0.65 at most: the loop 27%, the scheduler 14%, reads 13%, reading peers 13%, and the log 7%. No item would bring it to 0.4.

| Idea | Verdict |
|---|---|
| Walk a lane only as far as its room is in doubt | Kept. The walk was 7% of the loop in a national profile. The gain was not measured. |
| Checkpoints by turns | Not built. With two down every disk paces the rest, so commits would be slowed five times as often. |
| Make receipts while waiting for the five disks | Not built. Over half of a receipt's cost is in sending it. |

## Two crashes

Listing each block's votes after a crash showed two faults.

**A slow sync put off the failover.** Pongs wait for the disk, and slow pongs stretch the deadline for half a second. That also stretched the silence after which two peers count as fallen. The first cut came at 211 ms, and at 84 and 86 in the other bursts.
Slow answers leave no gaps between messages, so they no longer count there, except in a surge. The second peer now needs only a third of the patience, as its last word may have come farther.

**Lingering waited in vain.** The crash loses cuts on their way to the far site. The near sites had a lock that the far one lacked, and waited up to 30 ms for its certificate, though the far site had left the term.
Meanwhile they locked one more block, which the far site had to fetch after the opening.

A voter that complains of fallen leaders now stops voting, for a round trip at most. Its votes then come before its complaint, so whoever has five complaints has the same votes of those five, and nobody waits.
Blocks that were nearly final commit in the next term. Liars that keep falling silent to one voter can put off each of its votes by up to that round trip, which was not played.

These are the simulator's p99s in ms, as the mean and the worst of four pairs with the leader in them, under four seeds.

| Round trips | Crash | Before | After |
|---|---|--:|--:|
| National | loses what is on its way | 261; 308 | 240; 252 |
| | loses nothing | 246; 271 | 245; 260 |
| Reference | loses what is on its way | 139; 144 | 136; 144 |
| | loses nothing | 137; 150 | 133; 144 |

Without the end of lingering, the rule on silence gained nothing there on one seed, and four national pairs of twenty-six were 12 to 37 ms slower.

On real processes, 30 s of the reference storm with three such crashes were played in turn. The switches' lag had by then been cut to under 10 ms, which is much of the way from 180.

| ms | p99 | Worst 5 s | Longest gap |
|---|---|---|---|
| Before (843e1725) | 151, 156 | 159, 159 | 73, 74 |
| After | 156, 144, 142 | 206, 149, 147 | 92, 90, 89 |

**So 140 is still missed.** The gap is longer since the old term's last blocks no longer commit in it. The window of 206 was not traced.

## The tests' limits

Three limits of `peak_test.go` had been raised after misses. They are 140, 380 and 450 ms again, and hold on the tests' seed. They are no bounds: other seeds gave 144 for the first, and 463 and 470 for the last before these changes.

My first version also woke the replica at a third of the patience. That only shifted the simulator's random numbers, and failed two tests that were [known to pass by their seed](trial-of-the-speed-work.md#tests-that-pass-by-their-seed).
Under load turns come far more often than that, so the waking went. Those two tests are as fragile as they were.
