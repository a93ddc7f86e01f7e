# A mirror whose disk was full refuses its own archive

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** A mirror's disk ran out of inodes, and the operators changed their threshold. The mirror went on. It was stopped, the disk was cleared, and its start failed with `the trust file does not vouch for its version`.
It showed in 3 of 3 runs, and 2 of 2 controls with room throughout passed. In one more run, a copy of the desk's trust file let it start.

**Promise.** docs/operating/mirror.md: "If its disk fills or fails, it goes on answering ... and fetches that once it can write again." CHANGELOG.md: "A full archive stops no mirror."

**Class.** refusal. The fix of full-archive-ends-reads opened it.

**Cause.** `keepRoster` (mirror/record.go) puts off both trust files when the disk is full. But `flush` still appends the new epoch's blocks to the open log, since `cmp.Or` evaluates both calls. `Archive.load` then refuses a head that is newer than the trust file.

**Fix** (another model). Each flush first saves the trust files that wait, and stalls if it cannot. That is inside `Archive.Flush`, since reads and long queues flush too.

**Test.** `TestAnArchiveTakesNoBlockOfAnEpochThatItCannotSave` in internal/mirror.
