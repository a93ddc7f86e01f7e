# The view's rules and what it derives

Figures are from `BenchmarkFullNetwork`: 12,000 switches, 180,000 links, 2M flows, four cores of a shared machine, one run.

## One function for each read

The first plan was a `Prove` and a `Verify` for each kind of read. Some reads are compound: whether a link is usable
takes two ports, two enrolments, a wiring record and the plan's head, and which ones depends on what the first says. Two
hand-written halves can drift apart, and the dangerous drift is a checker that forgets one record. So a read is one
function over a `Reader`, which either reads a tree, records a proof of each read, or takes each read from a proof.
Proofs of lies use it too: the builder and the checker run the same `examine`.

It costs something. Each read carries its own path from the root, with no sharing, and a receipt's proof takes 2.5 µs
where the bare Merkle proof takes 1.3.

## A link-up is judged at each end alone

When one end already has a newer statement, the "up" could be dropped whole, or stored at the other end only. Dropping it
makes the result depend on the order of two switches' reports. Say A's port moves from B to C, and C then reports it
down. If C's report commits first and the "up" is dropped, A's old link to B stays up, though A has signed that it is
gone. So each end takes the statement if it is its newest.

An "up" that names an old boot or key is the opposite case, and is dropped whole. Storing it at the reporter's end would
take a working link down just because the other agent had restarted during a change of cost.

## Limits supersede

A stolen switch key could add ports and flows until the controllers run out of memory, so both are bounded for each
switch. A report past a bound could be invalid, but streams have no gaps: an honest switch with one flow too many could
then never report a cut. So the observation is superseded and the stream moves on. Planned ports are exempt, because
port records are never deleted and a thief could otherwise fill a switch's allowance for good.

"Flows clear" is charged as one observation but can remove a million entries. It cuts the subtree off in O(log size).

## What is derived

| What | Choice | Why |
|---|---|---|
| Stream positions | Read from the tree | 0.9 µs cold. A table beside the tree would be one more thing to copy for each block and keep in step. Built later all the same: see [controller-cost.md](controller-cost.md). |
| Usable costs | A paged table, edited with each statement | Routes need it at every version, and deriving it from the tree takes 71 ms. |
| Costs after a change of wiring | Merge the old and new link lists, and judge only what differs | Link ids all shift. The change applies in 22 ms, and a drain in 0.06 ms. |
| Quarantined links | A second, small Merkle map | It is already an ordered copy-on-write set. |

The risk in incremental state is that a restarted controller derives something else. A property test plays random
reports, rewirings, drains, revocations and new keys, and after each block compares the view with one loaded from disk and
with what a client is proved.

## Records are not protobuf

The root hashes the records, so their bytes must never change. Protobuf does not promise stable bytes, and the decoder
keeps unknown fields, which a switch could use to stuff the view. Records of switches and controllers have a small
encoding of their own, pinned by a test.

Unknown fields matter for proofs of lies too. A liar could pad its two votes until no proof of them fits in an entry, so
a proof copies only the signed fields.

## Cost

| | |
|---|---|
| A report of one update, in blocks of 25 / 2,000 | 10.5 / 8.7 µs, with 3.0 / 1.9 KB of garbage |
| Its signatures, in batches of 250 | 11.9 µs |
| A flow in the first load | 0.56 µs |
| Heap, with the plan and the benchmark's own keys | 160 MiB |

The aim was 5 µs a report. It is missed for the reason in [merkle.md](merkle.md): cache misses and allocation along the path.
[view-memory.md](view-memory.md) has what was done about that later.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Speed

The view is far larger than any cache, so much of its cost is waiting for memory. A block is therefore applied in steps
that each read ahead for many reports at once, so that their cache misses overlap. The switches that a block
touches are cut into runs of up to 64. A core looks up a run's planned links, fetches its paths, edits them and hashes them,
and then takes the next run. Only deciding that each report is in its turn, and settling the links' costs, stay on one core.

The reports of a block share the top of the tree, so a report costs less in a larger block. These are the means for one
report of a storm, in a network of 12,000 switches:

| Reports in the block | Branches copied | Pages copied | Cache lines written | SHA-256 blocks |
|---|---|---|---|---|
| 25 | 13.8 | 2.2 | 26 | 40 |
| 600 | 8.9 | 2.1 | 21 | 30 |
| 2,000 | 6.7 | 1.9 | 18 | 25 |

Nodes that do not depend on each other are hashed sixteen at a time on a processor with AVX-512, two at a time on one
with the SHA extensions, and one at a time by Go's library on any other. The roots are the same. `go generate ./internal/signed/sha16` writes that assembly.

A replay hashes once, at its end. A view that was read from a tree works out its links' costs when they are first needed,
or at `View.DeriveLinks`, so a replay does not keep them in step. The exception is a start from a [checkpoint](../docs/design/view.md#storage), which holds those costs. One core checks them after the start, and they are worked out again if any is wrong.

| Call | Makes faster |
|---|---|
| `Editor.Expect` | `Apply` of a block's entries |
| `evidence.ParseAll` | parsing a batch or a block |
| `evidence.Store` | the same, in memory that is used again after `Release` |
| `View.WarmStreams` | proofs of several switches' receipts |
| `merkle.Tree.Warm` | reads, proofs or edits of up to 384 keys |

None of these changes a result. To measure the view at full size:

```sh
go test -run '^$' -bench . -benchmem ./internal/state/merkle ./internal/state/view ./internal/signed/sha16
GOMAXPROCS=1 go test ./internal/state/view -run '^$' -bench Cold            # aged memory and cold caches, as in a controller
GOMAXPROCS=1 go test ./internal/state/view -run '^$' -bench Cold -scale 10  # ten times the network
GOMAXPROCS=4 go test ./internal/state/view -run '^$' -bench Cold/Start      # a snapshot and the longest log, from memory
```

### Proofs of lies

Two rival cuts convict whatever their incarnations. Only a present member can be convicted, and a pardon gives a controller a new number and key, so a pardoned lie cannot be
brought up again. Nor can anything that was signed under the first [rules](../docs/reference/view.md#versions-of-the-rules). The view keeps every conviction, with its proof and time.

Some bad input might come from an honest controller that is late, or cannot be proved. These are refused, and convict nobody:
a report out of turn; a true signature by a retired or revoked key; a bad plan
change, rejoin or proof; a forgery or replay under a root that the receiver does not hold; and a lie whose proof would
pass the size limit.
