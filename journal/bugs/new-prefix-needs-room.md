# new-prefix-needs-room

**Found by** the tester of the fixes to links and gates (a model), by reading the fix of [full-table-bypass](full-table-bypass.md), which brought it in. The last tester (a model) ran it on real bridges.

**How it showed.** A service's prefix was widened from /24 to /23 while its first switch's table was exactly full. Eight seconds later none of 20 packets arrived. Three seconds after the
limit was lifted, all did. With a prefix that did not overlap the old one, and then the old one again, all arrived though the table stayed full.

**Cause.** An old first rule drops until the new ones that overlap it are in, so that no packet falls to a flow that knows of no policy. That takes room for one more flow.
The release before swapped the two in one change.

**Test.** `TestAServiceGetsAWiderPrefixInAFullTable` in internal/controller/forwarding. It also checks that the service recovers once there is room.

**Considered, and not built.** Sending the swap as one change again is not safe by itself. If the bridge refuses it, as one that is over its limit does, the agent writes the removals alone, and
the packets then pass with no policy. The agent would have to keep back the removal of a first rule that an added one overlaps. Until then, dropping is the safe side.

**Open.**
