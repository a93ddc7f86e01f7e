# backup-outside-the-unit

**Found by** a second reader (a model), at 2fa105f9. No release had it.

**How it showed.** A controller kept its data in a folder of a volume, which was bound onto itself in a mount namespace of its own, as `ReadWritePaths=` does. Outside that, `backup` wrote nothing and said "no volume is mounted".
`inspect`, `restore`, `vouch`, `join` and `recover seal` make the same check. It showed in 1 of 1 runs, and the control passed. The namespace was made by hand: systemd itself was not run.

**Promise.** To keep `data` elsewhere, add its path to `ReadWritePaths=` (`docs/installing/cluster.md`).

**Class.** refusal, which left no backup.

**Cause.** The controller noted the nearest mount point that it saw. Once [the commands heeded that note](seal-on-bare-mount-point.md), it was read where that mount does not exist.

**Fix.** The note passes over folders that are bound onto themselves, and names the volume below them.
I weighed comparing only the folder's path within its file system. A subvolume `/data` that is mounted on `/data` would then pass for its bare mount point.

**What is left.** A container's mounts are not its host's. If one configuration serves both, and the data is mounted apart from the trust file, run the commands in the container.

**Test.** `TestANoteFromAUnitsSandboxHoldsOutsideIt`, and the case `ops/backup-outside-the-unit`, which was right 5 times of 5.
