# watermark-outlives-boot

**Found by** a tester of the promises (a model), by reading. It was not played on a real snapshot of a machine.

**How it would show.** `RUNTIME_DIRECTORY` names a folder on a disk, as `/run` is in many containers. A snapshot of the machine then holds the watermark as well as the data folder, and the two agree.
A site that is put back from such snapshots passes for current, needs only four answers, and can [fork the log](old-disks-fork.md) again, with no warning.

**Cause.** Nothing checked that the folder is lost at a reboot.

**Fix** (a model). The file's name includes the kernel's boot id, as the voucher does. A folder on a disk gains one small file for each boot.

**Test.** `TestAWatermarkThatOutlivesItsBootVouchesForNothing` in internal/storage/watermark.
