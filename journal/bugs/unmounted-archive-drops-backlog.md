# An archive whose volume is unmounted for a time has a gap for good

**Found by** a tester (a model) of recent fixes, at 80c3be0a.

**How it showed.** A volume was mounted on the archive's own folder. It went away, a link was cut and mended, and the same volume came back, whole. Meanwhile the mirror logged no error and counted 0 missing versions.
Afterwards `history a 1` lacked the cut, said `NOT SEARCHED`, and over 300 versions were still missing after 25 s. `kept_blocks_mib = 1` stands for a longer absence.
It showed in 2 of 2 runs. In 2 of 2 controls the volume was mounted one folder up, as in the earlier cases, and the archive fetched the cut.

**Promise.** docs/operating/mirror.md: if its disk fails, it "counts what it could not write", and "fetches that once it can write again". P151.
**Class:** loss, to a reader. By the code the blocks lie on the root disk, hidden under the mount, and nothing says so.

**Cause.** The bare mount point is an empty folder that the mirror can write. `Archive.keepBase` takes it for a new disk, with no word, and the claims go on, so the controllers delete their blocks.
The archive never checks that the folder still has its `name` or `lock`. A mount point that the mirror's user cannot write should stall it instead; that was not tried.

**Fix** (another model). The mirror notes the mount point above its archive at its start, and the archive stalls while nothing is mounted there. A missing `name` would not do: a new disk lacks it too. A mirror that starts on a bare mount point needed [another fix](bare-mount-point-takes-backlog.md).

**Test.** The case, and `TestAnArchiveWaitsForItsVolumeToBeMountedAgain`, in which a symbolic link stands for the mount.
