# pair-makes-way-for-ever

**Found by** a model, by seed 910225 of the placement property test.

**How it showed.** One half of a pair moved to and fro every few seconds, while the other waited for room.

**Cause.** The long search moved the working half to make way. The search for the waiting half alone then missed the path that the long one had found, so the working half went back to its cheaper route.

**Fix** (a model). A working half does not move for a lower cost while its partner waits at a full link.

**Test.** That seed is now always played.

**Cost.** The working half can stay on a dearer path for as long as its partner waits. The search still misses such a path.
