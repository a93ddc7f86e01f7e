# failback-after-recovered-move

**Found by** a model tester of recoveries, by reading the fixes.

**How it showed.** While c6 and c7 were down, three controllers moved to standby machines, and waited. The operators recovered with no `--remove`, as the manual says, and saved a drain.
The three then started on the folders left on their first machines, with c6 and c7, while c4 and c5 were paused. They gave a linearizable read without the drain, and certified another drain. When c4 and c5 resumed, they halted.
It showed in 3 of 3 runs. In 2 of 2 controls, where the first machines had rebooted, no such read was given.

**Promise.** A folder that is left behind can never vote again. Saved updates survive, and a linearizable read has them all. **Class:** loss.

**Cause.** `moved` (`internal/replica/host.go`) lets a recovery rebind a folder under the same incarnation. A rejoin needs a quorum without the moved controller, so its old folder's probe meets someone who knows.
A recovery counts the moved controllers themselves, so here only c4 and c5 know. The first machines' watermarks pass the old folders, which need only four answers.

**Also.** `old-disks-after-failback` gives each machine's memory its own path in one file system. So the standby deletes the first machine's watermark, which a real one cannot do. This case mounts each at the same path.

**Test.** `lab/cases/admitted/failback-after-recovered-move`.
