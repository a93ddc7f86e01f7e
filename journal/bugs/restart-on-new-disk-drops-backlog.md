# An archive that is restarted on a new disk never fetches what it could not write

**Found by** a tester (a model) of recent fixes, at 87562db2. AREA: admitted.

**How it showed.** The volume of a running mirror's archive went away, and a link was cut and mended. The mirror counted 225 missing versions. It was stopped, an empty volume was mounted in the same place, and it was started.
It leapt to the newest version, counted 0 missing, and `history a 1` lacked the cut and said `NOT SEARCHED`. No disk of the archive has ever had those versions, so no backup of the old one has them.
It showed in 3 of 3 runs. In 2 of 2 controls the volume was replaced while the mirror ran, and it fetched the cut. So the controllers had kept those blocks.

It is the remainder of new-archive-disk-skips-backlog. That case's control restarts the mirror too, and passes only since its cluster is so young that all blocks since the founding are kept. Here `kept_blocks_mib = 1` stands for an older cluster.

**Promise.** docs/operating/mirror.md: it "fetches that once it can write again". CHANGELOG.md: a failed archive "fetches what it missed once it has a disk again". P151. **Class:** loss.

**Cause.** `Archive.base` (1328a0e2) lives only in memory. After a restart the folder is empty, the mirror cannot replay from the founding view, and leaps. `Gaps` wants nothing before that oldest view.
By the code, the archive has the same number as before (host and path), so its first claim replaces the one that held the backlog, and frees the controllers to delete it. They know where the old claim ended, and the blocks could be kept as loose ones.

**Fix** (another model). A folder with no `name` file is a new archive. Before its first claim it makes an empty `Exchange` call to every controller, which returns the claims held for its key.
It waits for f+1 answers and a second more, and takes the latest claim that its own key signed with its own number. From that claim's first missing block up to its oldest view is then a gap:
it is claimed, counted, and fetched as loose blocks. The record is an empty `.loose` file with the number 0, so it outlasts a restart, and pruning ends it. `name` is written after it, so a crash in between asks again.

Other ways, thought through and not built:
- Save the founding view in every new archive. It needs no call, but each new archive of an old cluster would count the whole history as missing for good.
- Let controllers keep the replaced claim for a week. Nothing would ever fetch those blocks.

Two mistakes were found by reading the first draft. It listed the gaps before it inherited, so its first claim still left the backlog out. And `Walk` took the first file for the oldest view.

**Cost.** A new archive claims nothing until f+1 controllers have answered. A backlog that the controllers have already dropped stays in `cairn_mirror_missing_versions` until the files numbered 0 are deleted.
If the old archive had an earlier gap, all from that gap on is asked for, with what the old disk held.

**What it does not do.** No view comes before these blocks, so `history` shows their reports with the state unknown, and `why` and reads of those versions fail.
Nothing is inherited from controllers of 13b75d06, which refuse the call, or from those that hold no claim. A mirror with another host name or path is another archive: the old claim stands, and nobody fetches its blocks.
Blocks that a recovery folded in during the backlog are not asked for.

**Test.** The case, and `TestAnInheritedBacklogIsAGapUntilItIsFetchedOrPruned` in internal/mirror/archive.
The case failed in 1 of 1 runs before the fix, and passed in 5 of 5 after it. Of 28 other cases on archives, run eight at a time on four cores, 27 passed.
`why-after-repair` failed, with no patch written in its 14 s. In three more runs of each, it failed once without this fix and never with it.
