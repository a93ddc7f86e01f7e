# lost-start-spoils-gap

**Found by** the builder of the filler (a model), and shown in a test by a tester (a model). It is open.

**How it shows.** If nobody has the first blocks of an archive's gap, the archive takes none of the later ones, though controllers hold them. `history` says that it has not searched the whole gap. It keeps the changes of the plan.
That happens after an absence that outlasts the controllers' room: they keep the backlog's start and their newest `kept_blocks_mib`, and the archive cannot use the second. It also happens to the rest of a damaged log, for reads of past versions, if no second archive has the damaged part.

**Cause.** The archive's index of links is made by replaying each block on the view before it, and it has no view inside a gap.

**Harm.** The signed reports in those blocks are not deleted while there is room, since the archive goes on claiming them, but no command shows them. They count against its share of the room until its files from before the gap are deleted.

**Fixes to try.** Store such blocks with no index, and let `history` search their reports. Or fetch a view inside the gap from another archive, by pieces.

**Test.** `TestAnArchiveTakesTheRestOfAGapWhoseStartIsLost`, in which one lost block costs four more versions.
