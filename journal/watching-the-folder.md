# Watching a running controller's folder

**Problem.** Three bugs in a row let a controller vote into a folder that no start could use: a [deleted log](bugs/controller-votes-into-deleted-log.md), an [emptied one](bugs/controller-votes-into-emptied-log.md), and an [old snapshot](bugs/old-copy-over-running-folder.md).
Each fix added one more question to `Store.Verify`. It asked whether chosen bytes were still right, when the question is whether anybody else has touched the files. It also ran only after a sync, so a controller that wrote nothing never looked.

## Options

Only the last was built. The others were turned down by reading.

| Option | Verdict |
|---|---|
| Read back the head and the last write of each file | Finds a whole copy, but not a write into the middle. To read all of a view ten times a second is out of the question. |
| inotify | Does not say who wrote, and says nothing of a mount on top. |
| fanotify | Says who wrote, but is in systemd's `@privileged` set, which the unit forbids. |
| The time of the last change of status (ctime) | Cannot be forged, but `chown -R`, `chmod` and a backup by hard links would stop controllers, perhaps all at once. |
| **Device, inode, size and time of the last write, of each file that bears on a promise; device and inode of the folder** | Chosen: `vfs.Watched`. |

`cp -a` and `rsync -a` set the time to the copy's. That is ours only if we have not written since, and then the bytes are the same too.

## What is easy to get wrong

- **Our own write hides another's.** So each write compares first, and takes the new stamp straight after. The stamp is not taken again after a sync, since a busy log spends most of its time there.
- **Time moves in ticks** of up to 4 ms before Linux 6.13, and a busy log is written in most of them. So the log also reads its newest frame's header back before it writes the next. That is all that is left of the old check.
- **Stopping did harm.** A clean stop deletes spare files by name. On a volume that had just been mounted over a new folder, it would delete the real view. After a change, no write goes through.
- The lab's fragile disk undoes writes behind the controller's back at a power cut. It now holds up the stamps, as it does the writes.

Kept blocks, contacts and cookie keys are not watched: they are copies, and the manual lets an operator delete them.

## Measured

An append of 3 KB and its sync, 3,000 times a run, in turn with and without the watch, on a busy shared machine:

| Disk | Without, µs | With, µs |
|---|---|---|
| tmpfs | 6.6, 7.2, 7.9, 8.6 | 16.5, 26.4, 22.1, 21.4 |
| ext4 | 788, 708, 621, 627 | 893, 651, 766, 695 |

So the four stamps cost about 14 µs a sync. On ext4 the mean rose by 65 µs, which is less than the spread between runs. No storm was timed.

The case of many changes was also run with five forms of `rsync`, with and without `--inplace`, and each stopped the controller. My first run seemed to miss `rsync -a`. In ten more it did so once: `rsync` had skipped the log, whose size and second were the copy's, and replaced only the kept blocks.

## When only the time differs

That choice let [`touch` stop all seven](bugs/touch-stops-controllers.md). A time cannot tell `touch` from a write, so the bytes must. Again only the last option was built.

| Option | Verdict |
|---|---|
| Ignore the time | An old copy of a segment has the same size, since segments are filled beforehand. The log's own check would see only its newest frame. |
| Accept a time that is ours, cut to whole seconds | Cures `cpio -a`, but not `touch`, and passes a copy from the same second. |
| Have the store check itself, as `inspect` does | Costs nothing until it is needed. But then it builds a second view in memory on all seven at once, and races with the writer. |
| Checksum whole files, in the background | Leaves a time after each start and each write in which a `touch` still stops the controller. |
| **A CRC-32C of each 4 KiB page, taken from the bytes as they are read or written** | Chosen: `vfs.sums`. |

Pages that the controller has never seen are not compared: the stale tail of a view's file, or of a spare segment. Nothing that it knows rests on them.
A page that is read or written in part is read back for the rest. The file's stamp is taken before the comparison, so a write during that shows the next time.

On three cores of a busy shared machine, with the cache warm:

| | Before | After |
|---|---|---|
| An append of 3 KB and its sync on tmpfs, µs, three runs of 3,000 | 14.3, 13.8, 15.3 | 18.0, 18.3, 20.2 |
| The same on disk | 399, 307, 399 | 390, 396, 410 |
| `store.Open` of a view of 50 MB and a log of 19 MB, ms, seven runs each in turn | with no watch: median 401, 345 to 471 | median 383, 328 to 475 |
| Comparing that log, and that view, after a `touch`, ms | | 5.5, and 8.1 |

The start checksums 69 MB. To read and checksum them took 14 ms in the last row, which bounds that work. It does not show in the spread of the starts.

## Left

- Until it is noticed, a tenth of a second at most, the change counts as one of the two faults. No check can do better than that in kind, since the copy may come just after a receipt.
- A write that keeps the size and puts our time back, or one to the block device beneath, shows only at the next start or `inspect`. So may a few bytes written into the log's current segment in the same tick as our own.
- A file system that moves a file's time after the write has returned would have the segment read again at each sync. Only ext4 and tmpfs were tried.
