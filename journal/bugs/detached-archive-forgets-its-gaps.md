# An archive that loses its volume for a time gives up the gaps that it had

**Found by** a tester (a model) of the operator's tools, at 77c65aec. AREA: admitted.

**How it showed.** An archive was filling a gap that held a link's cut, and its disk became full. Its volume, mounted on the archive's own folder, was detached, and came back whole and larger. The mirror ran throughout.
While the volume was away, `cairn_mirror_missing_versions` fell from about 390 to about 115, and the controllers deleted the gap's blocks. Afterwards `history a 1` lacked the cut for good, and said `NOT SEARCHED`.
No disk of the archive has ever had those versions. It showed in 3 of 3 runs. In 2 of 2 controls the volume grew in place, and the archive fetched the cut.

With `NEW=1` an empty volume comes back. The cut was lost in 2 of 2 runs, and the mirror then counted 0 missing.
In 1 of 3 runs of another order, the loss needed no gap: a stalled mirror still had the blocks in its queue, and was stopped while the volume was away.

**Promise.** docs/operating/mirror.md: if its disk fills or fails, it "fetches that once it can write again", and "Controllers keep the log until every archive has it". CHANGELOG.md: it "fetches what it missed once it has a disk again". P151. **Class:** loss.

**Cause.** `Mirror.claim` goes on calling `Archive.Gaps` while `volume.check` fails. The bare mount point lists no file, so `oldest` stays at its maximum, and `Gaps` returns no gap and no error.
The next claim says that the archive has everything up to `tipPlace`, which also counts the unwritten queue. A volume that is mounted one folder up should escape this, since the listing fails and the last claim stands.

By the code, a new disk under a running mirror drops the gaps in either layout. `keepBase` writes only the newest view, so older gaps pass for pruned, and `takeOver` does not run again, since the number is known.
It is the remainder of unmounted-archive-drops-backlog and restart-on-new-disk-drops-backlog, whose archives had no gap when their disks failed.

**Fix** (another model). A folder without the archive's name is never claimed for, at a start or later. The last claim stands until the name is back.
If the folder gets a view, it is a new disk, and inherits what that claim lacked, as after a restart. That also keeps a gap through the loss of a second disk, which [another tester](../leads-disks.md) suspected.
The queue had [a fix of its own](stalled-archive-claims-its-queue.md).

**Cost.** On a new disk those blocks stay loose, since no view comes before them.

**Test.** `TestAnArchiveKeepsAskingForItsGapOnAnEmptyDisk`, and the case.
