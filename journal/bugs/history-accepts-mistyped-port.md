# history-accepts-mistyped-port

**Found by** a tester (a model), as a lead.

**How it showed.** `cairnctl history w 11`, for a port that never existed, said that the archive holds no such change, and exited with 0.

**Cause.** Only the switch's name was checked.

**Fix.** When a whole search finds nothing, the client looks the port up, and fails with `ErrNotFound` if it has no link now and none anywhere in the
archive. Refusing every unplanned port at once would have hidden the history of a link that was taken out.

**Test.** `TestThePastSaysWhereItEnds` in internal/mirror.

**Cost.** One more read after an empty search. A plain `History` call still gives an empty page, since one page cannot know what the others held.
