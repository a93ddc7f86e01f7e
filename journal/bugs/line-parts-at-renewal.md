# A renewal of the tags parts a line's two directions

**Found by** a model, as a tester who wrote none of the code, in the first form of [renewing tags](../renewing-tags.md), before any release.

**How it showed.** A key was removed, and 23 answers of a line went by another firewall, whose stateful filter dropped them.

**Cause.** A path with old tags counted as one that could not be laid again. So the way back had nothing to follow, and took its own cheapest route.

**Fix.** Such a path can be followed. One of a pair is replaced because its tags are old, and no longer for that reason.

**Test.** `TestALinesWayBackKeepsToItsPathInARenewal` in internal/controller/paths.
