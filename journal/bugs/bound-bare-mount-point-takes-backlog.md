# In a container, a mirror still starts on its archive's bare mount point

**Found by** a tester (a model), on the real programs, after the fix of [bare-mount-point-takes-backlog](bare-mount-point-takes-backlog.md). AREA: admitted.

**How it showed.** A mirror ran in a mount namespace of its own, with a host folder bound to its archive, as `docker run -v /srv/archive:...` does. It was stopped and the host's volume unmounted, as by a reboot in which the mount fails.
A link was cut and mended. The mirror was started again in the same way. It did not refuse, and counted 0 missing. It was stopped, the volume was mounted, and it was started. `history a 1` lacked the cut 30 s later, with 668 and 981 versions missing.
It showed in 2 of 2 runs. In 2 of 2 controls the mirror did not start until the volume was back, and it fetched the cut.

**Promise.** docs/operating/mirror.md: "A mirror does not start while its archive's volume is unmounted", and "a mirror that was stopped or cut off fetches all that it missed". P151. docs/installing/requirements.md allows a mirror in a container.
**Class:** loss, to a reader. It is no regression.

**Cause.** `trust.volume` holds only the mount point's path, and `volume.check` (internal/mirror/volume.go) asks only whether something is mounted there. A bind of the host's bare folder is a mount too.
By reading, systemd's `ReadWritePaths=` does the same. The note could hold what tells the volumes apart, such as the root's inode and birth time as `inodeOf` has them. A new disk would then need the note deleted.

**Fix.** The note also says which folder of its file system was mounted, as /proc/self/mountinfo has it. A bound volume is `/`, and the host's bare mount point is a folder such as `/srv/archive`.
A new disk has the old one's, so it still needs no operator, as it would have with the root's inode.

**Test.** `TestAnotherFolderAtTheMountPointIsNotTheVolume`.
