# Checkpoints of what changed

## The problem

A checkpoint wrote the whole view: 68 MB every 11 s of a storm, and 674 MB at ten times the network. To afford that, a large
view let its log grow to a twelfth or a sixth of its size, and a start then had up to 717,000 reports to replay.

## How much changes

The benchmarks' uneven network, in memory on four cores of a busy machine, one run each:

| Reports since the last checkpoint | 12,000 switches | 120,000 |
|---|---|---|
| The whole view | 68 MB, 58 ms | 674 MB, 350 ms |
| 55,000 | 15 MB, 33 ms | 35 MB, 78 ms |
| 135,000 | 23 MB, 58 ms | 66 MB, 104 ms |
| 360,000 | | 124 MB, 209 ms |

So changes are a fifth to a third of a small view, and the saving is in bytes more than in CPU. That was less than I had hoped. Every report rewrites
its switch's stream, and most rewrite a page of ports.

## Options

| Option | Verdict |
|---|---|
| A file for each piece of 256 KiB, written if it changed | A piece holds about 45 switches, so every one changes. Not built. |
| The arena's own cells, written in place | It would make the layout in memory a stored format, and needs a second allocator for the disk. Not built. |
| Changes appended to the snapshot; a start takes the longest prefix that is whole | One file, but damage to the last change looks like a crash in the middle of it. The spare segments of the log would then hide that a promise had been lost. Not built. |
| Changes appended to a view file, and a small snapshot that lists their roots | **Chosen.** One rename still commits, and any byte that it refers to is either right or damage. |

A change is the stream of pieces that a whole view is, with a stub wherever the previous tree has the same subtree at the same place. So there is no new parser, and
the roots check it all. The writer keeps the previous checkpoint's tree, which costs about as much memory as the change has bytes.

The file is begun again when it is half as large again as the view. By the table that is three changes to one whole view in a storm, about 28 MB a checkpoint
against 68. Letting it double would make that 25, and the slowest start longer. At ten times the network checkpoints now come after 135,000 reports in place of 360,000, and
write about 155 MB each on average: 1.1 KB a report against 1.9, with 3/8 of the replay. That is arithmetic.

## Starting

`BenchmarkCold/Start` reads a whole view from memory and replays 112,000 reports. On four cores of the busy machine the arena took it from 540 to 388 ms.

Reading 540 MB into a new process took 0.26 to 0.57 s in four runs. With small pages it took 0.42 to 0.50. Faulting each slab in on four threads, or not ahead at all,
made no difference that four runs could show. Twice it took over 2 s, probably on memory that the host had taken back.

## A wiped controller

In the `wipe` drill on separate, busy machines it voted again after 2.84 s. Its log gave 0.33 s to start, 1.13 s to fetch and check the view, and 1.34 s for the checkpoint that
a rejoin waits for. That last was 270 syncs, one for each 256 KiB. They are there to protect the syncs of votes, and it had none. Without them the checkpoint took 0.29 s, and
the whole 2.02, against a target of 2. Those are one run each. What is left is mostly the transfer, beside handshakes and the storm's batches.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Checkpoints

A checkpoint saves the view and the votes, so that the log before it can be dropped. It runs in the background, and is
due when the log has grown by any of these amounts:

It appends the pages that have changed since the last checkpoint to the view's file, syncs them, and then replaces
`snapshot` with one rename. A crash at any moment leaves the old checkpoint or the new one. A start has to read the whole
file, so once that is [1.3 to 1.8 times](background-work.md) the view, or holds 64 checkpoints, the next checkpoint writes the view whole
into the other file.

The file is synced after every 256 KiB, so that the log's own syncs never wait long behind it. A controller that has lost its
memory cannot vote until its checkpoint is saved, and writes at the disk's full speed.

The `snapshot` also holds each link's cost and the list of quarantined links. They follow from the view, but working them out takes
seconds in a very large network. The file's checksum covers them, but the root does not. So a controller takes them only from its own data folder, and never from a backup. A start
works them out if they are missing.

Such a `snapshot` has format 2. A snapshot of format 1 holds its view itself. Backups and archives have that format, and so
does a folder that was written by the third release, restored or emptied, until its next checkpoint.

## Details at 0dd39ee7

### When one is due

| The log holds | Or, for a large view, this share of its size |
|---|---|
| 8 MiB of reports, in 1,000 blocks or more | 1/16 |
| 16 MiB of reports in fewer blocks, or for the first time after a start | 1/16 |
| 64 MiB in all | 1/4 |

The other of `snapshot.a` and `snapshot.b`, `snapshot.tmp`, and segments older than the snapshot are spares that are written over, since deleting large files can hold up the log's syncs. A start or a clean stop deletes them.
