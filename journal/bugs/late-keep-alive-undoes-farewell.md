# late-keep-alive-undoes-farewell

**Found by** a review of the last release (a model), with a cable that repeats each frame once, late.

**How it showed.** An orderly restart of 3 s took the link down, in 4 of 4 runs.

**Cause.** The last keep-alive to arrive set the hold, whichever was sent last.

**Fix.** Keep-alives are numbered, and one that is no newer than the last from its nonce is ignored. The number is forgotten when the hold ends, so a false one blocks a link no longer than that. Keeping the longest hold would not do:
an agent that restarts and then dies must be missed in four keep-alives.

**Test.** `TestNoLateKeepAliveUndoesAFarewell` in the reporter fails without the fix.

**Cost.** Two to four bytes in a keep-alive.
