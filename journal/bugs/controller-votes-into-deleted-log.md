# controller-votes-into-deleted-log

**Found by** a tester (a model), on the real programs, at 77c65aec. **Area:** clients.

**How it showed.** The files in the data folders of c1 and c2 were deleted while they ran. Both went on voting, logged nothing of it, and 20 s later `status` said "2 more may fail".
c6 and c7 were then stopped, and `service put` printed "saved", though only three disks had the write. After a crash of all, c1, c2, c6 and c7 returned, and none had it.
It showed in 3 of 3 runs. In 2 of 2 controls, with nothing deleted, the service survived.

**Promise.** P34: a receipt "waits until five have the certificate on disk". P39: on a failing disk a controller exits, and names the cause. P219: `status` says how many more may fail.
**Class:** "saved" is untrue. The loss of the two folders is within the limit. It takes the further stops, which `status` allows, to lose the write.

**Cause.** The log's open segment is written and synced through its descriptor, and nothing checks that it still has a name (`wal.Log.flush`). New files are made in the emptied folder without error.
By reading, no later checkpoint mends it: `owner` is written only at a start, and `Series.Save` appends changes to a `snapshot.a` that it makes anew, with a hole where the view was. So such folders can add up unseen until the next restart.
If the folder itself is deleted, the controller exits at its next new file, which took 9 s in one run.
The mirror had the same bug, in [archive-writes-to-deleted-log](archive-writes-to-deleted-log.md).

**Fix** (another model). After a sync, ten times a second at most, and before each checkpoint, the writer has `Store.Verify` look for every file that a start would need: the owner, the snapshot, its view and each segment since.
It also [reads the log back](controller-votes-into-emptied-log.md) through its name, which shows a copy that has taken its place. If anything is amiss, the controller exits with 1 and names the file. Its next start finds the memory lost, and rejoins.
A check at every sync would buy nothing: a file can as well be deleted just after one.

To write the folder afresh from memory was weighed, and not built. Votes would have to wait for that, and a folder that has been replaced or unmounted must not be written over.

**Cost.** About ten opens of a file in a tenth of a second, which was not timed. If files are deleted under three controllers at once, they now stop, and it takes a recovery. Before, they ran on and confirmed writes that they could not keep.

**Tests.** internal/storage/store/verify_test.go deletes each file in turn, and holds the verdict against that of a start. `TestAControllerStopsWhenItLosesAFileThatAStartWouldNeed`. The case was right 5 times of 5, and so was its control.
