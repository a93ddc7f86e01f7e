# An archive that is restarted on a new disk never fetches what it could not write

**Found by** a tester (a model) of recent fixes, at 87562db2. AREA: admitted.

**How it showed.** The volume of a running mirror's archive went away, and a link was cut and mended. The mirror counted 225 missing versions. It was stopped, an empty volume was mounted in the same place, and it was started.
It leapt to the newest version, counted 0 missing, and `history a 1` lacked the cut and said `NOT SEARCHED`. No disk of the archive has ever had those versions, so no backup of the old one has them.
It showed in 3 of 3 runs. In 2 of 2 controls the volume was replaced while the mirror ran, and it fetched the cut. So the controllers had kept those blocks.

It is the remainder of new-archive-disk-skips-backlog. That case's control restarts the mirror too, and passes only since its cluster is so young that all blocks since the founding are kept. Here `kept_blocks_mib = 1` stands for an older cluster.

**Promise.** docs/operating/mirror.md: it "fetches that once it can write again". CHANGELOG.md: a failed archive "fetches what it missed once it has a disk again". P151. **Class:** loss.

**Cause.** `Archive.base` (1328a0e2) lives only in memory. After a restart the folder is empty, the mirror cannot replay from the founding view, and leaps. `Gaps` wants nothing before that oldest view.
By the code, the archive has the same number as before (host and path), so its first claim replaces the one that held the backlog, and frees the controllers to delete it. They know where the old claim ended, and the blocks could be kept as loose ones.

**Open.** No fix has been tried. A new archive would have to ask the controllers for its last claim, and store that place beside its files.
