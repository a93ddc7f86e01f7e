# The Merkle structure

## The problem

Every block carries the root of the view, so every controller hashes every change on the commit path. The view has about
2.4 million entries. The root must depend on content alone, since a controller that catches up or loads a snapshot has no
history. A receipt needs a proof 20,000 times a second. A switch picks its own flow keys, and may be lying. And the whole
tree must move between peers that do not trust each other, in few round trips.

## Options

| Shape | Verdict |
|---|---|
| A node for each entry | Measured before the design: 12 µs an update and 449 MiB. Too many pointers. |
| B-tree or AVL tree | The shape depends on the order of edits, so a rebuild gives another root. Not built. |
| Keys hashed, then a trie | Balanced, but loses order: no list of a switch's flows, and a report's two edits share no path. Not built. |
| Content-defined chunks, or a treap | Ordered and history-free, but a switch can grind keys to make one page huge. Not built. |
| Radix tree with pages | Ordered, history-free, and a page is bounded whatever the keys. Depth is bounded by key length. **Chosen.** |

The first sketch kept a prefix and a bit position in each branch. Keeping the *pivot* instead (the least key that could go
right) holds the same information, and turns range scans and range proofs into plain search-tree walks. A range proof is
then checked by running the ordinary scan over the pruned tree, and failing if it touches a stub. There is no second
algorithm for completeness to get wrong.

## Page size

2.38M synthetic entries, two edits a report, one core with the collector on it, one run each (`BenchmarkLoad`, `BenchmarkReports`):

| Page bytes | Heap MiB | Load, ns an entry | µs a report, blocks of 25 / 250 / 2,000 | Garbage a report in blocks of 25 |
|---|---|---|---|---|
| 256 | 126 | 388 | 8.4 / 7.4 / 8.1 | 1.9 KB |
| 512 | 96 | 354 | 8.9 / 7.6 / 8.2 | 2.0 KB |
| 1,024 | 84 | 357 | 8.6 / 7.9 / 8.1 | 2.4 KB |

The speed does not depend on it. 512 keeps proofs short at little cost in memory.

**A wrong guess.** The estimate was 5 µs a report, most of it hashing. It is 8, and SHA-256's compression is 15% of the
profile. The largest item is the descent itself (25%), which is a chain of dependent cache misses; allocation and
collection are about a third.

**Tried and dropped.** Walking a block's keys down the tree 16 at a time before editing, so that their misses overlap,
gave 9.4 → 8.5 and 8.8 → 8.0 µs in two pairs of runs. A tenth of a cost that is 5% of a core in a storm did not pay for
a second pass that every caller would have to make.

## Transfer

Fetching level by level costs a round trip for each. Instead the first piece is an outline down to subtrees of 256 KiB,
and all of those are fetched at once: two round trips for the full view.

Skipping held subtrees by their hashes alone would save nothing after ten seconds of storm: 50,000 reports touch each of
a few hundred pieces many times. So a request lists 4-byte fingerprints of the nodes that the receiver holds there, and the
sender stubs those out. The stub carries the whole hash, so a collision, even a ground one, only costs another request.
50,000 reports behind, 23 MB move instead of 65.

A peer could answer each request with a true branch and two stubs, for ever slow and never wrong. To make that an error,
branches hash their children's sizes, and the receiver runs the sender's own rule over the piece. It costs about 3 bytes
for each level of a proof, and gives catch-up an exact progress figure.

How nodes lie in memory, and how their cache misses came to overlap after all, is in [view-memory.md](view-memory.md).
