# rival-history-leaves-gap

**Found by** a model, in [a trial of recoveries](../trial-of-recoveries.md).

**How it showed.** An archive had followed a rival history, and crossed to the order that superseded it. It lacked for good all that the order kept since the two parted, though the controllers had it.

**Cause.** A party crosses from its own roster, so its lineage lacks the rosters of the history that was kept. And the archive's files name an epoch only by its number, which the two histories may share.

**Fix.** A mirror that has crossed asks the controllers for their way to the same roster, and checks it from the founding. It renames the rival's files to `.rival`, copies the shared part of a log that spans the parting,
and starts again within its process. The rest is an ordinary gap. A reader that has crossed learns the same rosters from the mirror before a search. My first version left that out, and the test's reader called the mended archive a liar.

**Not chosen.** Two lineages side by side. Every search goes by epoch and version, and would have had to tell the histories apart.

**Cost.** The mirror's connections end once.

**Test.** `TestAnArchiveThatCrossesFromARivalHistoryFetchesTheOneThatWasKept`, for a rival order and a rival change of members. Its controllers are stand-ins.
