# The upgrade loses reports from the archive

**Found by** a model tester of the operator's tools, at 13b75d06.

**How it showed.** A cluster with an archive is upgraded from 4f6cd8d in the manual's order: controllers, then all agents, then mirrors. The old mirror cannot follow meanwhile. If the agents' step outlasts `kept_blocks_mib` (1 MiB in the case; by default about 25 minutes, or 9 in a storm), the controllers delete blocks that the archive lacks, though their disks have room. A saved cut of a link is gone from `history` for good. In the control the new mirror runs for a moment first, and is then away just as long.
It showed in 3 of 3 runs, and 2 of 2 controls passed. The case is `admitted/upgrade-drops-archives-blocks`.

**Promise.** An archive keeps every version, controllers keep the log until every archive has it (P151), and upgrading by the changelog's steps loses nothing saved (P195).

**Class.** loss

**Cause.** Controllers know an archive only by its signed claim, which the old mirror never sends. With no claim, `surplus` in `internal/storage/blocklog/retain.go` counts all older segments as unwanted. `docs/operating/upgrade.md` and step 10 of the changelog restart the mirrors last. By the code, the same holds for an archive that is away while a cluster with every disk gone is recovered, since a backup has no claims; that was not run.

**Fix.** A log with no index, in a folder that has a past, keeps all that it has room for during a week. So does a new controller after a recovery with a loss. See [copies and room](../copies-and-room.md).

**Test.** `TestALogThatCannotKnowTheArchivesKeepsWhatItHasRoomFor`, and `lab/cases/admitted/upgrade-drops-archives-blocks`.
