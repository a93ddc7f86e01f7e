# writer-locked-out-after-cut

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** A busy application lost its network for 30.3 s. After that it read well, but never saved a write again.

**Cause.** The numbers of writes that had been given up were filled only by the next write, which first needed room. Later writes held all the room, and waited for those numbers. Reading the grant counted as progress, so they were never given up.

**Fix.** Now [one loop owns the numbers](../one-loop-for-numbers.md). It fills every open number that a write waits for, which takes no room, and only a number that is taken counts as progress.

**Test.** `TestABusyWriterGoesOnWheneverACutEnds` in client, with six cuts from 29.9 to 30.9 s.
