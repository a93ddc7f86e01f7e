# What one report costs to apply

## The problem

Near the highest rate a controller spent 45 to 48 µs on a report, against a target of 25. Applying it, hashing and freeing old nodes was the largest stage, at 11.5.
[arena.md](arena.md) had put that down to waiting for memory, and had concluded that only a tree of another shape could do much better. That would change every root.
Nobody had counted what a report really needs, so I began there.

## The floor

These are counts for one report of `BenchmarkCold`'s storm, from counters that were never committed.

| Reports in the block | Branches copied | Their untouched siblings | Pages copied | Lines written | SHA-256 blocks | Blocks that the lanes worked through |
|---|---|---|---|---|---|---|
| 25 | 13.8 | 11.6 | 2.2 | 26.2 | 40.1 | 48.8 |
| 600, as in a surge | 8.9 | 6.8 | 2.1 | 21.0 | 30.0 | 33.3 |
| 2,000 | 6.7 | 4.8 | 1.9 | 18.0 | 24.9 | 27.5 |

In a block of 600 a report therefore reads 28 cache lines of the tree, writes 21, and touches 18 again when its old version is freed. I reckon 15 more for its entry, the plan and the arrays
beside the tree. The virtual machines have no hardware counters, so these 82 are lines touched, which bounds the misses.

A loop of random reads over 256 MiB of huge pages gave the price of a line. It depends only on how many are asked for together:

| Lines asked for together | 2 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|
| ns for each | 158 | 23 | 15 | 8.6 | 6.2 |

So memory needs 0.5 µs, and the hashes 0.5 at the kernel's best, 17 ns a block. With about a microsecond for decoding, encoding and copying records, the floor is near 2 µs, and not 3 to 4.

## The surprise

The code already prefetched everything, a level at a time. Yet each prefetch took 30 ns where that loop's took 4, and the profile put the time on the instruction itself. My reading is that a prefetch cannot retire until its address
has been translated, and that only those inside the processor's window are translated at once. With sixty instructions and a mispredicted jump between two of them, few are. So `prefetch.List` gathers the addresses first and
issues them back to back. In the walk down the tree and in freeing, that halved their cost.

## What changed

The figures are ns a report in blocks of 600, from profiles of one benchmark before and after, on a busy machine. They say where the gain came from. The steps were not timed one by one.

| Change | Before | After |
|---|---|---|
| Prefetches back to back, and the top of the tree walked once for all switches, not once for each key | 1,190 | 570 |
| Dividing the switches among subtrees with numbers, a level at a time, in place of a recursion over byte strings | 380 | in the row above |
| The SHA-256 kernel reads messages where they lie, pads them itself, and stores the hashes. Streams' running hashes go through it too. | 1,790 + 300 | 1,450 |
| Sealing sorts nodes onto piles by a table, without jumps | 370 | 240 |
| A port finds its planned link by a one-byte tag, not by a binary search; a key's generation is checked without fetching the key | 600 | 320 |
| Freeing fetches 128 nodes ahead, in one list | 1,200 | 650 |

A record is also found once for its read and its write. The kernel alone takes 34 ns for a branch against 63, and 83 for a page of 300 bytes against 112.

Runs on different cores of that machine differ by a half, as they share real cores with other work. One such comparison showed no gain at all. What gave steady figures was to pin the old and the new build **to the same core** at the same time. These are three such pairs of `BenchmarkCold`, in µs a report:

| | Before | After |
|---|---|---|
| Blocks of 25 | 10.8, 9.0, 12.5 | 8.6, 7.4, 10.3 |
| Blocks of 250 | 5.0, 6.7, 7.8 | 3.8, 4.0, 5.7 |
| A diff | 5.8, 4.6, 5.9 | 3.7, 4.7, 5.3 |

The roots after 600,000 reports were the same. In one unpinned pair a replay took 3.3 µs a report against 5.1, and loading flows 440 ns each against 530.

## Garbage

| Source | Bytes a report before | What was done |
|---|---|---|
| Parsed entries of peers' batches | 375 | They lie on pooled shelves, which go back when their block is final. |
| The lists of a check and of a block | 130 | Pooled, but for those that are returned. |
| Frames of short messages | about 50 | They are decoded from the reader's buffer. |
| Frames of long batches, 135; the final block, encoded once for the disk, peers and mirrors, 120; frames sent, 40 to 75 | 310 | Left. Many holders share them for seconds, on several goroutines. |
| New generations of the arrays beside the tree | 110 | Left. Only a collection can tell that the old one is free, so reusing it would change the count and not the cost. |
| A home's own entries, the lists of entries in batches and blocks, and short batches' copies | 190 | Left. |
| Acks, cuts, votes, statuses, reads and handshakes | about 500 | They follow blocks and connections, not reports. |

The target of 500 bytes is missed: see the end.

**The pool's danger showed at once.** Another change, made at the same time, kept pointers to parsed reports for another goroutine. A review caught it before any test did. It now passes values, and the simulator wipes entries as
they are released. Real controllers do not, since that fetches each entry's memory once more, on the loop. A parcel that is wanted after its retirement is parsed and checked again, so no block can be made from released memory.

**Less garbage alone could not have made collections rarer.** The arena started a collection for each 64 MiB that it handed out, which is 46,000 reports, and Go's heap reached its own goal at about the same count. So the arena now waits for 128 MiB. In a storm the heap still
comes first, and the peak stayed at 480 to 510 MiB. A collection takes about 120 ms of CPU, and about half of the objects that it walks belong to the switches' TLS sessions.

## What did not help, or was not built

| Option | Result |
|---|---|
| Lists for every prefetch, also in the short loops over entries and the plan | Nothing, or a little worse. Those loops were dense already. |
| Lists for the lines of one page or one new cell | Worse than asking directly. They share a translation. |
| Real reads in place of prefetches, in case those were dropped | 5.25 µs against 5.21, and 4.06 against 4.06 |
| Prefetching for writing | 4.14 against 4.02, and 4.05 against 4.10 |
| Prefetching into the second-level cache only | 7.5 against 6.4, and 6.3 against 5.0 |
| Runs of 24, 40 or 128 switches in place of 64 | 6% worse; the same; 9% worse |
| One core for a block in a surge | Not built. Four cores spend 0.5 to 1.7 µs more on a report than one does. But one would be busy half of the time at 60,000 a second, on the only step that cannot be spread. |
| Freeing by lists of replaced nodes, stamped with the version that made them | Not built. It needs no touch of a dead node, but can now save only 0.5 µs. Forks and transfers would each need rules of their own, and a freed node would no longer be erased. |
| Editing in place when nobody holds the old version | Not possible. Readers may ask for any version of the last seconds, so every one is held. |
| Branches that hold their children's hashes | Not built. They spare 7 siblings' lines, and cost 18 more to read and write. |
| More room between collections, only in a surge | Not built. It is a rule and a number more, for at most 1 µs. [runtime.md](runtime.md#the-last-three-each-by-itself) shows what a large heap gains. |
| Prefetching when routes take in a version | Kept, though `BenchmarkStorm` shows no change, since its caches are warm. |

## On separate machines

These are the means of the seven controllers' profiles in `figures --profile --load 0 cairn-lab rate-40k`, on 4-core machines, one run each on one cluster. Before is 6be6b53 and after is 53ccd73, which
holds much other work too. Each sample counts for the first stage in its stack. The checker passed on both. The older build changed its leader once.

| Stage, µs a report | Before | After | Floor | Target |
|---|---|---|---|---|
| Switches' signatures | 5.6 | 5.3 | 1.5 | 4 |
| Applying and Merkle hashing | 9.7 | 8.0 | 2, with the next row | 5, with the next row |
| Freeing old nodes | 1.7 | 0.7 | | |
| Switches' sockets, TLS and receipts | 5.4 | 5.7 | 3.7 | 6 |
| Parsing, lanes, blocks and consensus | 5.5 | 5.4 | 0.8 | 2.7 |
| Peers' sockets, and controllers' signatures | 3.4 | 3.4 | 0.6 | 2 |
| Log and checkpoints | 2.1 | 2.9 | 0.5 | 1 |
| Collecting garbage | 3.6 | 1.8 | 0 | 1 |
| Scheduler and the rest | 1.7 | 2.9 | 0.5 | 2 |
| **The write path** | **38.7** | **36.1** | **about 10** | **25** |
| 2,000 reads a second | 4.7 | 3.6 | | |
| Upkeep of routes | 1.7 | 1.1 | | |
| The lab's recorder | 0.7 | 0.9 | | |
| **All** | **45.9** | **41.7** | | |
| The busiest controller, by the kernel's count | 51.4 | 47.2 | | |
| Bytes allocated, reads and the recorder included | 1,710 | 1,050 | | 500 |
| p50 / p99, ms | 188 / 654 | 99 / 389 | | |

An earlier pair, of 15 s on other machines, gave 43.9 against 38.3 in all, 10.5 against 8.5 for applying and freeing, and 3.6 against 2.0 for collecting. There the scheduler and the rest took 1.8 and 2.3, and
the log and checkpoints 1.9 and 2.0. Spare threads came back between the two pairs.

A closer look at the profiles, with two more at `rate-60k`, tells the two rows apart. The figures are seconds of CPU, summed over seven controllers for 30 s.

| In the order played | Writing checkpoints, kept blocks and the log (`pwrite`) | Syncing them | Scheduler | Of that, `futex` | Stealing work |
|---|---|---|---|---|---|
| 53ccd73, `rate-40k`, the first of its series | 11.2 | 4.2 | 19.7 | 7.8 | 2.8 |
| 6be6b53, `rate-40k` | 5.4 | 4.0 | 8.3 | 1.8 | 0.7 |
| 53ccd73, `rate-60k` | 3.4 | 3.7 | 14.0 | 4.1 | 2.2 |
| 2b9fbb7, `rate-60k` | 4.1 | 3.9 | 14.4 | 4.4 | 2.2 |

- **The log and checkpoints did not grow.** The rise is all inside `pwrite`, which the same program did in under a third of the time two runs later. The likely reason is that new pages of the file cache are slow on these hosts. Both later runs
  took 1.9 µs a report. About a sixth of the log's share is not the log at all, but turns of the loop that the writer takes after a sync. The rest is the kernel's writing and syncing, and the walk over the changed pages for a checkpoint. I found nothing to remove.
- **The scheduler did grow**, from about 1.1 µs a report to 1.6 or 1.7 in the later runs. The growth is in waking and parking threads, polling the network and looking for work, which is what eight threads on four cores would add. That fits the spare threads, but they were
  not timed by themselves.

## What is missed

- **5 µs for applying.** It is 8.7 with freeing. The benchmark needs 4.5 on one quiet core and about 7 on a busy one. A controller's threads share real cores with other tenants, and spread a block over four of them. The profile is
  flat: the hash kernel is an eighth, and nothing else over a fifteenth. One build gave 5.3 to 8.9 on the hosts of one run.
- **25 µs a report, and 60,000 a second on 4-core machines.** Offered 60,000 updates a second, they certified 38,800 reports of 1.5 updates each, with a p99 of 937 ms, and [93 reads failed](overload.md#reads-that-fail-in-a-long-overload). No update was lost. The tunnel and
  the host leave a controller two cores, which at that rate is 33 µs a report for everything. No stage is over a fifth of the whole, and system calls are 15%.
- **500 bytes a report.** It is 1,050, of which about 50 are the recorder's. A report's own bytes are allocated twice, in its frame and in its final block, and with the arrays' generations that is already 400.
- **1 µs for collecting.** It is 1.8. Collections come every 70,000 to 95,000 reports, as the heap or the arena asks.

## Wrong guesses

- That prefetching was done with once every line was asked for in time. How close together the requests are mattered as much.
- That prefetches were being dropped, when loads of fetched nodes still stalled. Real reads did no better.
- That the benchmark's quarter would come through whole. On separate machines applying itself gained 13 to 18%.
