# known-archive-leaps-after-absence

**Found by** the tester of clients and mirrors (a model), on a real cluster; the documents stated it as a limit.

**How it showed.** A mirror was away for longer than the kept blocks last. Nothing anywhere then said who had signed a change of the plan from that time.

**Cause.** Blocks were deleted by size alone, and the view holds a change's effect but not its signers or note.

**Fix.** Each controller keeps every block that changes the plan a second time, with the headers up to its certificate, in a series of its own of 64 MiB. Before an archiving mirror leaps it asks
all controllers for the changes in the gap, checks each, and stores it as a `.plan` file. A crash in between repeats the leap.

**Test.** `TestChangesOfThePlanOutliveALeap`, in which one controller of seven has the changes and another alters them, and `TestChangesOfThePlanOutlastTheOtherBlocks`.

**Cost.** Up to 64 MiB of disk. A hung controller delays an archive's leap by 3 s, and a liar by up to 20 s. A commit looks at the first byte of each entry once more.

**What is left.** The switches' reports in such a gap are still lost, and the archive says so. They come at 0.36 to 1 MB a second, so no bounded disk holds them for an absence of any length.
Keeping blocks until every archive has fetched them would let one dead mirror fill all seven disks, and stop the cluster.
A change in a block that was only locked before a recovery has no certificate, and is kept only among the ordinary blocks.

**Superseded** by [archive-loses-reports-after-absence](archive-loses-reports-after-absence.md).
