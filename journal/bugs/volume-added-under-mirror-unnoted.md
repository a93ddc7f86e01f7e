# A volume that is mounted under a running mirror is not missed at its next start

**Found by** a tester (a model), on the real programs, after the fix of [bare-mount-point-takes-backlog](bare-mount-point-takes-backlog.md). AREA: admitted.

**How it showed.** A mirror's archive was on the disk of its trust file. Its numbered files were deleted, and a new disk was mounted on `archive` while it ran. It carried on there, and counted 0 missing.
It was stopped and the volume unmounted, as by a reboot in which the mount fails. A link was cut and mended. The mirror started on the bare mount point. With the volume back, `history a 1` lacked the cut 30 s later, and about 590 versions were missing.
It showed in 2 of 2 runs. In the one control, the mirror was restarted once after the disk came; it then refused the bare mount point, and fetched the cut.
With the old files left under the mount point, the start was not refused either, but nothing was lost in 2 of 2 runs.

**Promise.** docs/operating/mirror.md: "A new disk needs the `archive` folder, or a restart", and "A mirror does not start while its archive's volume is unmounted". P151.
**Class:** loss, to a reader. It is no regression.

**Cause.** `volumeOf` and `volume.note` run only in `Open` (internal/mirror/mirror.go). A mirror that takes over a new disk while it runs keeps the old `m.volume`, and writes no `trust.volume`. By reading, `prepareFlush` would not miss that volume either.
Both could be renewed where `takeOver` names the new disk.

**Fix.** Each flush looks for a volume below the one that it knows, as the start does, and notes it.

**Test.** `TestAVolumeThatIsMountedUnderARunningMirrorIsNoted`.
