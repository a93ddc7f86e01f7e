# The write-ahead log

## Problem

Two syncs lie on the path of every commit, about 500 a second, and in a drill seven controllers share one disk. The
libraries measured before the design were all fast enough at the median, but one stalled for 144 ms. None of that settled
the harder need: a controller must know whether a bad record is a write that a crash cut short (harmless) or a synced vote
that has rotted (it must stop voting). And the simulator has to run the same code on a disk in memory. So the log is our own.

## How to write

A throw-away program: seven writers on one ext4 virtual disk, each writing 3,000 bytes (4,096 for direct I/O) and syncing
every 2 ms, for 1.5 s. Two rounds, on a shared 32-core machine. Times in ms.

| File | p50 | p99 |
|---|---|---|
| appended to, `fdatasync` | 0.60-0.62 | 0.99-1.00 |
| `fallocate`d | 0.53-0.58 | 0.88-0.99 |
| filled with zeros, `fdatasync` | 0.36-0.40 | 0.66-0.74 |
| filled with zeros, then dropped from the page cache | 0.44-0.45 | 0.74 |
| filled with zeros, `fsync` | 0.35-0.36 | 0.65-0.68 |
| filled with zeros, `O_DIRECT` | 0.30-0.33 | 0.59-0.60 |

Zeros won. Direct I/O saves another 0.06 ms, which is not worth aligned buffers and a second code path. I expected
`fdatasync` to beat `fsync`, and on this disk it does not; it stays because it never asks for more. Recycling old segments
was not built at first: I thought that it would save only the background writing of zeros. [That was wrong](#deleting-files-stalls-the-log).

With two 100 MB files being written beside those writers:

| The big file is synced every | Log p99 | Log's worst | Time for the file |
|---|---|---|---|
| 256 KiB | 0.7-1.0 | 9, 13 | 250 |
| 1 MiB | 0.9-1.1 | 5, 19 | 135 |
| 4 MiB | 0.7-2.0 | 9, 12 | 100 |
| once, at the end | 0.7-0.9 | 19, 47 | 85 |

Only the last row is clearly worse, and only in the worst case. I took 256 KiB, because on a slower disk the wait grows with
the size of the step, and nobody waits for a snapshot.

## Torn or damaged

Three designs, compared on paper.

- *Stop at the first bad checksum.* A flipped bit silently forgets every later vote.
- *Call it damage if any valid record follows.* Wrong the other way: a power cut can keep the second sector of one
  unsynced write and lose the first, and the controller would throw its memory away. With all seven cut at once, that
  could cost the quorum for good.
- *One frame for each sync* (chosen). A frame is written only after the one before is synced, so a later valid frame header
  does prove damage. That left the newest frame, which has no successor, so each sync is followed by an empty frame, the
  seal. The next frame must overwrite the seal and not follow it: otherwise a crash could lose the seal, keep the frame,
  and raise a false alarm.

Records hold bytes that peers choose, so a record could contain a fake frame header. Each segment has a random salt that
peers never see.

What is left: damage that takes the newest frame together with its seal looks like a torn write. That is a rollback, and
the restart probe is what catches those.

A segment is created, filled and synced under its final name in the background, and the frame that ends the old one says so
with a flag. Changing segments thus costs the commit path no rename and no extra sync, and a deleted last segment is noticed.

## Checks

The test disk keeps any mix of unsynced sectors and of unsynced folder changes. The log and the store are crashed at every
operation in turn, and again while they recover. Another test flips every byte of a log, and demands either an error or
all the records.

## Snapshots

The promises at a checkpoint go into the snapshot and not into the new segment, so the commit path writes nothing extra, and
a backup is the same format. The price is that a damaged snapshot always loses the memory too.

With 12,000 switches and 2M flows (a 48 MB view, 4 cores) a checkpoint took 140 ms. The slowest restart, with 89,000
one-flow reports to replay, took 540 ms, five sixths of it in the replay. The limit counts bytes of reports, so a log of
densely packed flows will replay more slowly; that was not measured.

[restart.md](restart.md) has what was done about that later.

## Deleting files stalls the log

High rates were being lost to stalls with no known cause. At 40,000 reports a second a checkpoint is due about every 2.5 s, at
all seven at once, and each wrote about 100 MB (a snapshot and two segments of zeros) and deleted as much. I suspected the
writing. A throw-away program had seven writers sync 20 KB every 2 ms, while seven other threads each dealt with a file of
96 MB. The disk was ext4 with `discard` and no journal. Two rounds, in ms:

| The other threads | Log p50 | Log's worst | They took |
|---|---|---|---|
| rest | 0.3 | 0.8, 1.3 | |
| create the files, syncing every 256 KiB | 0.6-0.7 | 1.5, 3.2 | 430-440 |
| write over them likewise | 0.7 | 1.5, 8.3 | 270-330 |
| delete them | 0.4 | **44, 68** | 101-102 |

So it was the deleting, most likely because the freed blocks are discarded at once and the syncs queue behind that. This is
a tenth of the 600 ms that was being looked for, and no drill has shown that the two are the same thing.

| Option | Verdict |
|---|---|
| Truncate the old files a little at a time | A backup that has the snapshot open would read it cut short, and the zeros would still be written. Not built. |
| Two snapshot names, used in turn | An older release could not open the folder. Not built. |
| Exchange two names in one call | Not every system or file system has it. Not built. |
| Give the old snapshot a second name, rename the new one over it, and write over the old one next time | **Chosen.** Without hard links it is deleted as before. |
| Give an old segment a new salt, then its new name | **Chosen.** The salt already voids stale frames, so the format is the same, and 16 MiB of zeros become one sector. |

A start deletes the spares and does not adopt them. On a file system with no journal a power cut in a rename may leave both
names on one file, and writing over the "spare" would then destroy the live one. The first segment is never kept: with it, a
folder that had lost its snapshot would replay from the founding plan and notice nothing.

## A second reading of the path from sync to vote

The loop and the log writer were rewritten for speed after the last real power cuts, and the simulator has a driver of its
own, so no test held the real one to the rule. I read the log, the store, the writer and the replica's held messages for:
a sync before each rename and a folder sync after it; a snapshot durable before its log is trimmed, also when a killed
process left the rename unsynced; a failed sync that leaves pages clean; a sync number reported before its records are
written; a checkpoint between an append and its sync. I found no fault.

Two assumptions remain. A frame shares its first sector with the frame before, so a disk must write a sector whole or not at
all. And a process killed between making the data folder and syncing its parent leaves that name unsynced; losing the
folder is seen as lost memory, which is safe.

`TestNothingLeavesBeforeItIsDurable` now runs the real loop on disks with slow syncs. As a vote, a handover or a receipt is
about to leave, it copies the disks, cuts their power and reads what is left. It samples a dozen of each kind of vote and of
receipts. Three planted faults each failed it at the first try: the writer reporting a sync before making it, the replica waiting
for the sync before the right one, and the log not syncing.
