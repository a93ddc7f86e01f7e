# lost-start-spoils-gap

**Found by** the builder of the filler (a model), and shown in a test by a tester (a model).

**How it shows.** If nobody has the first blocks of an archive's gap, the archive takes none of the later ones, though controllers hold them. `history` says that it has not searched the whole gap. It keeps the changes of the plan.
That happens after an absence that outlasts the controllers' room: they keep the backlog's start and their newest `kept_blocks_mib`, and the archive cannot use the second. It also happens to the rest of a damaged log, for reads of past versions, if no second archive has the damaged part.

**Cause.** The archive's index of links is made by replaying each block on the view before it, and it has no view inside a gap.

**Harm.** The signed reports in those blocks are not deleted while there is room, since the archive goes on claiming them, but no command shows them. They count against its share of the room until its files from before the gap are deleted.

**Fix** (another tester, a model). When a pass of the filler gains nothing, it takes whatever blocks the controllers have of each gap, and writes them to `.loose` files, with no index. The archive stops claiming those.
`history` finds all their changes of the plan, and their reports on either end of a link. If the start turns up later, the gap is replayed from those files.

**What no fix can give.** The link's state at those versions went with the lost blocks. So such an event has `state_unknown`, and the range stays in `missing`, with `blocks_only`: a restart or a drain may have changed the link too.
The far end is taken from today's plan.

**Not taken.** A view from another archive helps only if there is one, and that one's blocks already fill the gap.

**Cost.** A search reads every loose block in its range. A gap that is filled later is on the disk twice. Neither was measured, nor were loose blocks tried across a recovery.

**Test.** `TestAnArchiveTakesTheRestOfAGapWhoseStartIsLost`.
