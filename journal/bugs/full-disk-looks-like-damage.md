# full-disk-looks-like-damage

**Found by** a tester (a model), with `lab/recordcheck` (seed 7702, `-lab`), and then on the unchanged programs.

**How it showed.** Another program filled a controller's disk for a few seconds, during a change of the plan. The controller outlived that, and fetched the missing blocks. From then on `inspect` failed on its folder, also after a restart:
"`000001-000000000015.changes` is damaged from byte 2393". Nothing had been damaged. The message advises deleting the file, which holds sound history of the plan.
It showed in 4 of 4 runs. In 2 of 2 controls, with room on the disk, `inspect` passed.

**Promise.** P180: `inspect` fails on damage, and a last write that was cut short is no damage. P39. **Class:** wrong, a false alarm. No data is lost.

**Cause.** A write that finds no room leaves part of a frame past `series.offset` (`internal/storage/blocklog/series.go`), and `note` forgives the error. Only `reopen` blanks such a tail, and only in the newest segment.
When the missing block comes from a peer, `fill` closes the file and starts a later one, so the torn segment is never the newest again. By reading, a shorter write over the tail, and `.blocks` files, can do the same.

**Fix** (another model). The tail is blanked before each write, and before a later segment is begun, as it was at a start. A segment that is already torn stays so.

**Test.** `TestAWriteThatFoundNoRoomLeavesNoDamage`, and `lab/cases/admitted/full-disk-looks-like-damage`.
