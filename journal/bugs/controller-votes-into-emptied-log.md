# controller-votes-into-emptied-log

**Found by** a tester (a model), on the real programs, after the fix of [controller-votes-into-deleted-log](controller-votes-into-deleted-log.md). **Area:** clients.

**How it showed.** The log files of c1 and c2 were changed in place while they ran: cut with `truncate -s 0`, or overwritten by `cp -a` of an earlier copy of the folder. Both went on voting, and 20 s later `status` said "2 more may fail".
c6 and c7 were then stopped, and `service put` printed "saved". After a crash of all, c1, c2, c6 and c7 returned, and none had it. Only then did c1 and c2 say "the log is damaged".
It showed in 2 of 2 runs of each form. In 2 of 2 controls, with no file changed, the service survived.

**Promise.** P34: a receipt "waits until five have the certificate on disk". P39: on a failing disk a controller exits. P219: `status` says how many more may fail.
**Class:** "saved" is untrue, as in the fixed bug. It is no regression.

**Cause.** `wal.Log.Verify` (internal/storage/wal/verify.go) compares the trailer that it reads through the open file with the one that it reads through the name. Both are one inode here, and the sync has just written that trailer.
Nothing compares the file with what the controller remembers. It could keep the last trailer, and read it back before a write covers it, ten times a second; but a change between two checks would escape that. To re-read the segment's header, and the trailer's place at the last check, shows both forms.
By reading, the other segments, the snapshot and its view are checked only by name, so they too may be emptied or replaced unseen.

**Fix** (another model). Each check now reads back, by name, the header of the newest frame, that of the frame which was newest at the check before, and the start of every needed segment. An empty owner, snapshot or view counts as missing.

**Left.** A copy that is less than a tenth of a second old passes. So does other damage within a file, which only a start or `inspect` finds.

**Tests.** `TestAnOpenFolderNoticesItsLogPutBackInPlace`. The case was right 3 times of 3 in each form, and so were its controls. A record check with nine checkpoints, a wipe, moves and replacements had no false exit.
