# old-gap-crowds-out-archive

**Found by** a tester (a model), reading the rule for a full log. It was shown in a test of the log, and not on the real programs.

**How it showed.** One archive lacked a long range of old blocks, and was otherwise up to date. Those filled the room. A second archive then went away, and its blocks were the first to be deleted: it got none of the room.
An honest archive gets there with a gap whose start is lost. Any reader's key could get there on purpose, by claiming such a gap.

**Cause.** Controllers deleted what the fewest archives lacked, and the newest of that. The rule had in mind an archive that is gone for good, which also lacks all that any other does. With backlogs that do not overlap, every block had one claimant, and the newest lost.

**Fix.** A segment's depth is how far into an archive's backlog it lies, times the number of that key's archives. The least over all archives counts, and the deepest segment goes first. So each key is sure of an equal share, and what one leaves unused goes to the others.

**Test.** `TestWhatIsKeptForArchives`, with "one with a long old gap" and "many under one key".

**Cost.** Beside an archive that is gone for good, one that is away now gets half of the room, where it had all. The first has paged since it took a quarter.
