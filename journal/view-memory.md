# The view waits for memory

## The problem

In a full-size storm a controller spent 28 µs applying a report, though the benchmark said 9 to 16. The benchmark ran block
after block on a fresh heap, with warm caches. `BenchmarkCold` ages the heap with a minute of uneven storm and empties the
caches before each block, and it gave 26 µs.

The profile put 5.5 µs a report in `editGroups` itself, which only walks about 13 nodes. A pointer chase over 512 MiB on
the same virtual machine explained that:

| | Small pages | Huge pages |
|---|---|---|
| A read that depends on the last | 490 to 510 ns | 300 to 310 ns |
| Sixteen independent chains, for each read | 20 to 23 ns | 17 to 19 ns |

So misses are cheap if they overlap, and their number matters far less than their order.

## What was built

- **Paths are fetched in step.** For a run of up to 48 switches, all keys go down the tree one level at a time, with a
  prefetch instruction for both children. Then the run is edited and hashed while it is in the cache. The same is done for
  the entries, the positions, the plan's links and the costs, for snapshots and for diffs.
- **A page is one object with no pointer**: its node, then its bytes. A branch is 80 bytes, with its pivot. Both start with
  the same head, and one file casts between them. An earlier try at one object had made collection slower, since Go scanned
  the bytes as a part of an object with pointers.
- **Cores take runs as they come free.** Fixed shares had followed the tree's halves, 8,192 switches against 3,808. On four
  cores the queue took blocks of 250 from 6.1–6.7 to 5.1–5.5 µs, and blocks of 2,000 from 3.4–3.6 to 3.0–3.2.
- **The costs have three levels.** The list of pages was copied for each block: 5.6 KB, and 56 KB at ten times the network.
- **A report parses into one object**, and the usual flow into none.
- **A home proves without decoding**, and the plan's head is decoded once. After a conviction, unpacking the roster's keys
  for each switch had been half the cost of all receipts.

`BenchmarkCold` at 88fc030 and afterwards, on a shared machine with a load of about 55 on 32 cores. The one-core runs were side
by side. Medians of three, in µs a report unless a row says otherwise:

| | Before | After | Tenfold, before | Tenfold, after |
|---|---|---|---|---|
| Blocks of 25 | 22.9 | 9.7 | 24.9 | 14.5 |
| Blocks of 250 | 19.2 | 6.8 | 24.3 | 11.3 |
| Blocks of 2,000 | 12.3 | 4.8 | 20.4 | 8.3 |
| Blocks of 250 / 2,000 on four cores | 13.7 / 6.5 | 4.4 / 2.9 | | |
| Garbage in blocks of 25 / 2,000, KB | 3.4 / 1.9 | 2.6 / 1.5 | 6.2 / 2.8 | 3.5 / 2.2 |
| Parsing | 2.6 | 1.4 | | |
| A receipt's proof, alone / 25 warmed together | 6.0 | 4.9 / 3.2 | | |
| A diff | 9.9 | 3.7 | | |
| Replay, with warm caches | 8.9 | 6.1 | | |
| Encoding a snapshot, ms | 85 | 24 | 710 | 204 |
| One collection, ms | 168 | 90 | 1,363 | 800 |
| Live objects | 810,000 | 505,000 | 7.9M | 4.9M |

With a load over 80, the new code's blocks of 25 took 12 to 21 µs and the old code's 28 to 32. The aim of 8 µs is missed there.
In a drill `Finish` cost 13 µs: about 3.4 hashing, 2.7 allocating, 2.3 waiting for the first fetches, and the rest
spread thin. A block of 25 shares little, so each report makes and hashes some 17 branches. A sixth of a large block is
serial, in judging and in settling links, which is why four cores give under twice one.

**A wrong conclusion, twice.** [merkle.md](merkle.md) and [controller-cost.md](controller-cost.md) each tried walking keys in
step and dropped it for a gain of a tenth or less. Neither was kept, so why they failed is a guess. This one fetches siblings,
whole pages and everything outside the tree too, and its requests do not block.

**A misleading benchmark.** `ReadMemStats` empties the allocator's caches, and was at first called before each timed block.
Garbage is now counted in runs that are not timed.

## Back to plain Go

The prefetch instruction was our own assembly, and the one-object page needed `unsafe` casts. Neither had been measured against
the best that plain Go can do. A core goes on past a read that misses, so a short loop of ordinary reads overlaps its misses too.
And a generic struct of a node and an array is one object, whose slice points into itself.

`BenchmarkCold` on one core each, side by side at a load of about 110. Each figure is the second best of twelve runs, in µs a report:

| | Blocks of 25 | 250 | 2,000 | Encoding a snapshot, ms |
|---|---|---|---|---|
| Assembly and casts | 8.8 | 6.2 | 4.4 | 17 |
| Casts; the walks kept, with no prefetch | 13.0 | 8.9 | 6.0 | 35 |
| Casts; plain reads | 9.8 | 7.0 | 5.1 | 26 |
| Assembly; a page is two objects | 10.3 | 6.3 | 4.2 | 21 |
| Plain reads; a page is two objects | 10.1 | 7.9 | 5.4 | 38 |
| Plain reads; one generic object | 9.9 | 6.9 | 5.8 | 31 |

A first try, with one median for each, ranked them almost at random. The finished code against the old, twice each:

| | Assembly and casts | Plain Go |
|---|---|---|
| Blocks of 25 / 250 / 2,000 | 8.1-8.5 / 5.5 / 4.0-4.3 | 9.8 / 6.3-6.7 / 4.8-5.0 |
| A receipt's proof, warmed | 1.9 | 1.7-1.8 |
| One collection, ms | 65-69 | 96-98 |
| Encoding a snapshot, ms | 13-17 | 26-27 |
| Live heap, MiB; garbage a report, KB (from the prototype) | 126; 2.1 | 139; 2.4 |

So the two bought a sixth of applying and a third of marking the view. In profiles of the old code, applying was about 6% of a
controller in a storm and 12 to 19% at a high rate, and all marking 4% and 2%. By that arithmetic they bought about 2% of its CPU in a storm
and 3% at a high rate, and under a millisecond each time that a burst is applied on four cores. Runs of one drill differ by more, and no
drill compared them. Both are gone; fd54d71 removed them.

That arithmetic missed the tail. Dearer and more frequent collections are what end a trial at the highest rate, and
[highest-rate.md](highest-rate.md#getting-the-rate-back) has how that was regained in plain Go.

Plain reads have one catch that prefetches had not: they can race. So nothing reads ahead in a statement or a key that another
core may be writing.

The profile of a block of 250 is now flat: a quarter hashing, a fifth fetching paths, a seventh allocating, and no other part over
a tenth. Receipts' proofs were 0.5 to 0.6% of a controller in both profiles, and snapshots with the log's zeros under 1%.

## Huge pages

Go never asks for them, so under the kernel's `madvise` mode it gets none. The benchmark could not tell them from small
pages, as before. A drill could: three controllers had them and four did not, in one storm of 20 s.

| CPU seconds | Small pages | Huge pages |
|---|---|---|
| Applying | 1.59 to 1.84 | 1.14 to 1.47 |
| Routes | 0.80 to 1.05 | 0.60 to 0.69 |
| All | 25.5 to 28.6 | 24.9 to 25.3 |

They have a price. When the host has taken a page back, its first touch takes 8 ms, and a small heap that kept growing and
shrinking stalled the event loop for that long every few seconds. Touching and freeing a huge page just before each request, so
that the kernel would hand out a warm one, helped in one run of two. Instead the heap's last 64 to 128 MiB stay in small pages.
A controller that restarts still meets these stalls while its heap grows.

## The collector

A trace of one controller showed three things.

- The peak of 950 MiB came in the export after the storm, not in the load. 175 MiB lay in gaps between small objects, where the
  export's large buffers could not go. A budget for objects cannot see gaps, and the runtime's memory limit can. With a limit
  of 940 MiB the heap's goal rose from 680 to about 750 MiB, and peaks in a storm of 25,000 a second were 951 to 959 MiB.
- Following the budget took a `SetGCPercent` after most collections, and each stops the world. The limit is set once.
- The runtime began a collection at 666 of 681 MiB. A burst allocates more than that gap. So a collection is now started by hand
  when a fifth of the room is left, unless a burst is under way. Its effect on latency was not measured apart: the machine's
  noise was larger. On four cores, one controller's storm collections were all started by hand and another's all by the runtime,
  which came first while the share was a sixth. On 32 overloaded cores they began 30 to 40 MiB before the goal, not 90. The
  likely cause is that the runtime's counters leave out what each core has cached.

A heap far past the budget used to grow by a third between collections, which is why ten times the network spent a quarter of
its CPU there. It now grows by about 70% at that size. With the fewer objects, an update's share of marking the view should
be under a third of what it was. That is arithmetic: no tenfold drill was run.

About a third of a collection is now the stacks of the switches' sessions.

## Considered and not built

These are estimates.

| Idea | Why not |
|---|---|
| Whole subtrees in one pointer-free slab | Edits loosen a slab, and packing it again adds 1.5 to 2.5 KB of garbage to an update. The view is under half of what is marked, so collecting more often would cost what marking less saves. |
| Nodes of 16 children with their hashes | They cut the chain of misses, which overlap already, and triple the bytes copied. |
| Branches of 64 bytes | About 7% of applying, for bit-packed sizes and pivots. |
| SHA-256 in 16 lanes | 1 to 2 µs a report, under 2% of a controller. It would put our own assembly under every root, for some processors only. |
| Snapshots of changes alone | They need a new stored format. A snapshot is now mostly writing and syncing. |
