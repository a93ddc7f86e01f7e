# controller-starts-on-bare-mount-point

**Found by** a tester (a model), on the real programs. **Area:** ops.

**How it showed.** A site of three rebooted, and its volumes were mounted 5 s after its controllers started. They began new folders in the bare mount points, and stayed "rejoining" after the mount. `status` advised a recovery that removed them.

**Class:** stop.

**Cause.** An empty folder passed for a lost disk. A controller that wrote nothing never looked at its folder again.

**Fix** (another model), in four parts:

- A controller notes its volume beside its trust file, with the mirror's code, and does not start without it. That holds even if the mount point is not empty: a copy that was left there is an old disk, and a site that started on such copies would be three.
- One that has no note yet [notices the mount](../watching-the-folder.md), and stops without writing to it.
- A controller asks to rejoin only while the others are committing.
- `status` asks for the volumes to be checked before it names a recovery, and the units have `RequiresMountsFor=`.

**The third part was a second bug,** which showed only when I deleted the notes in the case. The three stopped at the mount, started on their right folders, and were told "its disk is of an incarnation that the cluster does not name".
Each had asked to rejoin from its empty folder, because it had "just committed" the blocks that it fetched. The four others held the requests. The first right folder to return made a quorum, which committed all three, and so disowned every right folder for good.
Now it asks only once it has applied a block that a quorum had not yet locked when they answered one of its pings. To count the peers that say they vote would be simpler, but would let two liars keep it out while they commit.

**Left.** A request that is sent in the last second before a quorum is lost still waits at the peers. That was [fixed later](waiting-rejoin-disowns-true-folder.md).

**Tests.** `lab/cases/ops/controller-starts-on-bare-mount-point`; `TestAControllerDoesNotStartOnItsBareMountPoint`, and in the simulator `TestARunOnAnEmptyFolderWithNoQuorumDisownsNoDisk`.
