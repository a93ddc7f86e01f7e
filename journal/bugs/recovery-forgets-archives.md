# recovery-forgets-archives

**Found by** a model tester of the operator's tools and the clients, at 0359c2ef. The entry for `upgrade-drops-archives-blocks` foresaw it from the code. The case is in `admitted`.

**How it showed.** Every controller's disk was lost. The mirror was stopped, and its archive was given to `recover draft`. After the recovery the switches reported more than `kept_blocks_mib`, which is 1 in the case.
When the mirror started again, it lacked the first 196 versions of the new epoch for good, and a link's cut with them. It showed in 3 of 3 runs.
In 2 of 2 controls the mirror ran for a moment after the recovery, was then away just as long, and had no gap. It takes no earlier release.

**Promise.** "Controllers keep the log until every archive has it, so a mirror that was stopped or cut off fetches all that it missed."

**Class.** loss.

**Cause.** Controllers know an archive only by its signed claim, and a backup holds no claims. So `surplus` (blocklog/retain.go) counts all older segments as unwanted, though the plan still lists the mirror's key.

**Fix.** That of [upgrade-drops-archives-blocks](upgrade-drops-archives-blocks.md).

**Test.** `TestALogThatCannotKnowTheArchivesKeepsWhatItHasRoomFor`, and `lab/cases/admitted/recovery-forgets-archives`.
