# full-archive-ends-reads

**Found by** a model tester, at 13b75d06.

**How it showed.** The disk of an archive filled. The mirror exited, at each start, though the controllers were well.

**Cause.** A failed write was final, and its error ended the follower.

**Fix.** The archive stalls: it keeps the second of blocks that it could not write, takes no more, and tries again. Its claim stays behind, so the controllers keep the rest, which is an ordinary gap afterwards.

**Test.** `TestADiskThatIsFullForAWhileLeavesOnlyAGapToFill`, which fills the disk at each write in turn, and the case of this name.
