# drain-time-cut-short

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** `why` printed a drain's end cut off after the hour.

**Cause.** `describeDifference` dropped the particulars of a link's earlier status by cutting at the first colon, and the time has one.

**Fix.** It cuts at the colon and space that part a status from its particulars.

**Test.** `TestADrainsEndIsShownWhole`, and the case.
