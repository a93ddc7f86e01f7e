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
