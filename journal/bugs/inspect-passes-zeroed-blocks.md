# inspect-passes-zeroed-blocks

**Found by** a tester of the operator's tools (a model), as a lead. An engineer (a model) showed it on the real programs.

**How it showed.** `inspect` passed a folder whose only `.blocks` or `.changes` file had been filled with zeros, emptied, or cut in half.

**Cause.** The newest file may end in a torn write, and a crash during a file's first write could leave any of the three.

**Fix.** A segment now gets its preface under another name, and is then renamed, so one without a preface is always damaged. And a checkpoint syncs these files first, so a tear in a block up to the checkpoint is damage too.

**Still passed.** A file that is cut in a block after the checkpoint. Nothing tells that from a crash, and nothing is lost: the next start copies those blocks from the log. A halved file of 119,115 bytes had that size again after a start.
A cut exactly between two blocks, or a zeroed end, looks like the gap that a catch-up leaves.

**Cost.** One more sync and a rename for each 4 MiB, off the path of a commit, and `inspect` reads the snapshot twice. A file that an earlier release had just begun when it crashed is called damaged, and may be deleted.

**What it broke.** `TestAStuckWriteOfTheKeptBlocksIsNoticed` froze the files that were created under a name that ends in `.blocks`, and so froze nothing after this change. It now freezes those that are opened under such a name.

**Tests.** `TestCheckFindsTheOnlySegmentZeroedOrCutShort` and `TestNoCrashWhileASegmentIsMadeLooksLikeDamage`.

**The changed fault test** was read by a model, who did not write the change: the fake disk of `TestAStuckWriteOfTheKeptBlocksIsNoticed` hooks the call that now opens those files, and freezes the same ones.

**Later.** What still passed is fixed in [inspect-passes-cut-blocks](inspect-passes-cut-blocks.md).
