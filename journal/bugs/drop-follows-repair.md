# drop-follows-repair

**Found by** [the model](../national-services.md) of the whole national hurricane, in which changes of rules broke three working paths.

**How it showed.** A switch on a path had booted, and a repair for its lost rule was on its way. For a moment the view showed no route, so a round had the first switch drop the traffic. The repair arrived first.

**Cause.** A path with no route was left alone only if one of its links was down. The drop expects the first rule, which a repair further on does not change.

**Fix.** A path that ends at a lost rule is left alone too, and that switch's fence drops its packets. It is still stopped if its link has been moved to another switch.
The first try took any other rule with that label as the sign of a move, but a repair's own rule may have it.

**Test.** `TestAPathThatLacksARuleAndARouteIsLeftAlone` in internal/controller/forwarding.
