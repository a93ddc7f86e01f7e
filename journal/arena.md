# A view that the collector does not walk

## The problem

At eb3a524 the tree was 505,000 Go objects, and a report made about 20 more, in 2.9 KB. On separate 4-core machines at
20,000 reports a second a controller spent 15.4 µs a report applying and 12.2 µs collecting. Worse than the mean was the
tail: a collection walked the whole view for a few hundred milliseconds, and five workarounds had grown round that
([runtime.md](runtime.md)). A prototype had shown that the same tree can live in slabs without pointers. It had no readers
and no forks, and those are the hard part: a node that is reused while someone reads it is a wrong answer.

## Who says that a version is dead

About twenty places hold views: the chain of blocks that are not final, signature jobs, the ring for readers, the gateway, catch-up
on both sides, checkpoints, the services' index, mirrors, and the lab's liars and oracle. Their reads also returned slices of nodes.

| Option | Verdict |
|---|---|
| `Pin` and `Release` in every holder, with a check at each use | One missing `Pin` is at best a crash of the controller, and only under rare timing. Catching it needs an atomic or a second look around every read, and cannot cover a slice that was handed out. Not built. |
| Free whatever is older than the oldest pin | One stale pin, such as a 30 s transfer or the founding view kept in a field, stops all reclaiming. Forks have no one order. Not built. |
| Slabs as Go objects, packed again when they loosen | Safe, but it makes the garbage that it should remove ([view-memory.md](view-memory.md)). Not built. |
| The `Tree` value is the pin, and Go's collector says when the last copy has gone | **Chosen.** It walks one small object for each version, and no node. |

So there is no release to forget or to call too soon, and no holder changed. The rules that are left are inside one package: keep
the pin alive while reading, and hand out copies. Copying costs one object for each page of a scan, and 190 bytes a report in a diff.

The price is that nodes wait for a collection. The arena starts one for every 64 MiB that it hands out, as runtimes do
for memory outside their heap. In a storm its 130 MiB of live nodes take 216 MiB of slabs. I first thought of putting the slabs on Go's heap, so that
Go would pace itself. That does not settle: free cells count as live, which lengthens the time between collections, which needs more cells.

## Which nodes a dead version frees

| Option | Verdict |
|---|---|
| Each version lists the nodes that it replaced | Nearly free, and what the prototype did. It is right only for one chain that dies oldest first. Forks, and a transfer that borrows from an old tree, break it. |
| Mark from the live roots, and sweep | By arithmetic 10 cache lines a report against about 30, and 20 at ten times the network. It must run beside edits that are under way. Not built. |
| A count of holders in each node | **Chosen.** It is exact for any graph of versions, and a test can check every count. |

Counts change only when a node is sealed, so an edit does no atomic write. Releasing costs 1.7 µs a report at 20,000 a second, off
the commit path. That is three times what I had guessed, and it is the first thing to attack next.

One trap was found by thought. A dropped batch and the version under it can die in the same collection, in either order. So a batch
holds its base's root by count, and not by a Go pointer, or its cleanup could walk into cells that had been reused.

## What each step gained

`BenchmarkCold` on one core, side by side on a busy machine, in µs a report. Compare only within a row.

| Step | Blocks of 25 | 250 | 2,000 | Garbage in blocks of 25 |
|---|---|---|---|---|
| Nodes in the arena, hashed in lanes | 15.8 → 13.4 | 10.8 → 8.5 | 8.2 → 6.2 | 2,880 → 770 B |
| Costs and positions share a log of changes | not timed apart | | | 770 → 36 B, and about 150 for the occasional copy |
| Cells in order of address (medians of three) | 16.3 → 12.6 | 8.9 → 7.1 | 8.2 → 7.8 | |
| Wires found on all cores; entries fetched whole (medians of three) | 12.3 → 11.8 | 7.5 → 6.9 | 6.1 → 5.5 | |

**Free lists were a mistake.** After one collection they gave cells in random order, so that each new node missed the TLB, which in a
virtual machine costs as much as the cache miss. Blocks with a bitmap hand them out in rising order. They also catch a double free,
and let an empty block serve another size.

**New slabs stalled the edit that touched them.** In the first storm's profile a tenth of applying was the first write to a node. The
next slab is now faulted in by another thread.

**Lanes.** An 80-byte branch takes 68 ns in sixteen lanes against 175 in Go's library, and a 300-byte page 146 against 383, both on the busy machine. The
library already uses the processor's SHA instructions, but one message is one chain of dependent rounds. `minio/sha256-simd` has lanes only behind
a server goroutine, which costs more than a node's hash. So ours come from a small generator.
The prefetch instruction, which [view-memory.md](view-memory.md) removed, is back: unlike a read it cannot race, or hold up the instructions behind it.

**The arrays beside the tree.** Copy-on-write pages made 700 bytes a report. In the arena each would have had to count 32 children. A flat array
with a log of changes needs neither. Its weakness is a second editor of one version, which must copy the array. A route that avoids
links was such an editor, so each of those questions would have cost the commit path a copy. It now lays a set over the table.
Route searches were no slower: 45,000, 40,900 and 31,500 a CPU-second against 46,100, 43,300 and 27,300.

**Parsing** a run of 25 entries into one object, with its hashes in lanes, took 2.0 µs an entry against 2.5. An entry still takes about 400 bytes.
Reusing those needs to know when every job has finished with a batch, which is the problem above again, for about 0.3 µs.

## On separate machines

One run each, with the same signature code and runtime settings, from the profiles of three controllers, in µs a report. The checker passed on all four.
The arena is that of 1570206, before the last step above.

| | Applying | Releasing | Collecting | p50 / p99, ms |
|---|---|---|---|---|
| Storm, before | 17.2 | | 8.2 | 49 / 220 |
| Storm, arena | 15.9 | 2.3 | 5.1 | 48 / 227 |
| 20,000 a second, before | 15.4 | | 12.2 | 127 / 468 |
| 20,000 a second, arena | 10.6 | 1.7 | 2.9 | 72 / 149 |

## The whole, and what is missed

`BenchmarkCold` on one core, before the arena and with all of the above, side by side three times at a load of about 50 on 32 cores:

| | Before | After |
|---|---|---|
| Blocks of 25, µs a report | 17.4, 16.5, 15.1 | 13.3, 8.1, 11.9 |
| Blocks of 250 | 11.6, 10.9, 9.0 | 7.8, 4.8, 7.0 |
| Blocks of 2,000 | 9.1, 6.9, 7.4 | 5.3, 3.7, 4.6 |
| One collection, ms | 266, 239, 219 | 25, 17, 22 |
| A receipt's proof, warmed, µs | 3.2, 2.9, 2.8 | 2.5, 1.9, 2.0 |
| The same, not warmed | 4.1, 3.3, 3.5 | 3.9, 3.7, 2.9 |

The aim was 5 µs a report. The benchmark meets it only in large blocks, and leaves out releasing. A controller does not meet it. Its 10.6 µs at 20,000 a second were:

| µs | For |
|---|---|
| 3.2 | reading, encoding and storing the records |
| 2.8 | hashing, of which the lanes themselves are 1.0 |
| 2.1 | fetching paths. Over half is the prefetch instruction itself waiting. |
| 1.1 | copying the branches above the switches |
| about 1.5 | judging, wires and costs |

No line of that profile is over an eighth. The prototype's 3 to 4 µs were the tree's work alone. The format fixes the number of nodes, so
a large further gain needs a tree with fewer, wider nodes, and therefore new roots.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Memory

The tree's nodes hold no Go pointers and lie outside Go's heap, so the garbage collector does not walk them. A node takes
whole cache lines. A new version copies the paths that it changes and shares all other nodes, each of which counts the
branches and versions that lead to it.

A `merkle.Tree` value pins its version, and so does the `view.View` that holds one. A reader, a checkpoint, a catch-up or a
fork keeps the value for as long as it needs the version, and there is no release to call. When a collection finds that
nothing refers to a version any more, the nodes that only it held are freed. Keys and values that come out of a tree are
copies. So a version cannot be freed while it is in use, and one that is kept by mistake holds only its own nodes.

Go starts collections by the growth of its own heap. The arena therefore starts one itself once it has handed out 128 MiB
since the last, or a sixth of its size if that is more. It reuses what is freed, and does not give memory back to the
system before the process ends. [docs/installing/requirements.md](../docs/installing/requirements.md#machines) says how much to allow.

The first line of a freed node is erased, and a walk that comes to one panics. The tests of `internal/state/merkle` and the
simulator overwrite the rest too.

The parsed form of a peer's reports lies in pooled memory, which is used again once their block is final. Code outside
`internal/replica/derive` must therefore copy what it needs from such an entry, and keep no pointer to it. The simulator wipes
released entries, so that a test fails on such a pointer. The reports' own bytes are never reused.

The links' costs and the streams' positions are arrays with a log of changes, which successive versions share. Editing one
version twice is allowed, but the second editor copies the arrays: about 2 MB for 12,000 switches.
