# An archive that has room again fetches nothing without a quorum, and counts nothing as missing

**Found by** a model tester of the fixes, at 0effc1ae, by reading 9a57f54e. The case is in `admitted`.

**How it showed.** An archive's disk was full while a link was cut, and `cairn_mirror_missing_versions` rose to about 60. Three controllers stopped, and the disk was freed.
The mirror logged "the archive can be written again", and the metric fell to 0, which ends `CairnArchiveGap`. 20 s later `history` still printed `NOT SEARCHED` for 45 to 47 versions, though four controllers had the blocks and the mirror had the last view in memory.
It showed in 2 of 2 runs. In 2 of 2 controls with a quorum the gap was filled. It is also filled once the quorum returns. Until then the archive on disk is older than it seems, just when a recovery may take it as evidence.

**Promise.** A mirror "counts what it could not write in `cairn_mirror_missing_versions`, and fetches that once it can write again".

**Class.** wrong.

**Cause.** A stalled archive drops each `Append`, so `tipPlace` stays behind, and `Gaps` looks only below it. Only the next `Append` makes the dropped versions a gap. `claim` (mirror/claim.go) counts those above it only while `Stalled`.
A `Leap` to the mirror's head at the end of a stall would mend both.

**Fix.** A stalled archive holds on to the newest version that it passed over, and leaps to that once it can write.

**Test.** `TestADiskThatIsFullForAWhileLeavesOnlyAGapToFill`, and `lab/cases/admitted/freed-archive-waits-for-quorum`.
