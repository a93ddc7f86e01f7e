# cached-gate-outlives-lease

**Superseded** by [tokens](../link-tokens.md): gates have no leases now.

**Found by** the tester of the last fixes (a model), from what [broom-misses-both-marks](broom-misses-both-marks.md) lists as not covered.

**How it showed.** Seven real controllers and two bridges of Open vSwitch 3.1.0 carried a service. A sender on the link sent the service's label about 2,000 times a second. For every ten of those it sent a frame with the same address
and a random MPLS label, and for every forty one of another type. The last switch's agent was killed, and the other frames stopped once its lease had lapsed.
From 10 to 13 s after the lapse the host still got 6,500 and 6,954 packets, in two tries of four, and the cache still had the admitting entry. Without the other frames it got none, in two tries.
No cable was moved: the sender used the neighbour's end of the link.

**Cause.** An entry that admits looks at the address and the MPLS label. After the lapse, the drop looks at the address alone. If a frame with an uncached label comes before the revalidator does, the wide entry is made first,
and the rewrite of the narrow one lands on it, as in [cached-flow-outlives-rule](cached-flow-outlives-rule.md). The agent that would sweep is dead.
The frames seem to reach the narrow entry only through the exact-match cache. With a flood of other non-IP frames that went on after the lapse, the entry stayed in two tries of three, but no packet used it. The likely reason is that such frames share two places in that cache.

**What it takes.** An affected release on the userspace datapath, a dead agent, and a sender that knows a live label and keeps sending it across the lapse. An agent that starts sweeps, and so ends it.

**Fix** (from the finder's idea). The leases' table has one more drop, between the leases and the drop of all labels. It looks at the multicast bit of the source address. While a lease stands the bridge
never gets that far, so an admitting entry ignores the bit. After a lapse the table looks at it, and Open vSwitch deletes such an entry by its identifier, which cannot miss.

That is how the broom worked, and the finder feared its fault here too. But an admitting entry meets only Cairn's flows: the operator's are below them, or in table 1, which has entries of its own after the label is removed.
A mask that an operator's flow shares with one of Cairn's has no further field. That is by reading; the test's rule is a last hop's, with no operator's flow.

**Test.** `TestALapseLeavesNoAdmittingEntryInsideADrop` in agent/ovs fails without the fix. It checks that the one entry cannot lie inside the other, and does not play the race.
The finder's script delivered no packet in four tries with the fix, and the cache held only the drop.

**Cost.** One more flow in table 253 of each bridge that carries services, which the view shows.

**Wrong guesses.** Frames with random addresses showed nothing in four tries, since their drops do not cover the service's entry. Nor did three tries with the right address and fewer frames of the other type, probably because the narrow mask was then searched first.

**Second reading** (a new tester, a model) found nothing on real bridges. With operator's flows that match and set the source address in tables 0 and 1, no packet passed 3 to 5 s after a lapse in four tries at a transit hop and four at a last hop; the agent of the commit before leaked in two of each four. `audit` and `trace` printed the same under both agents, an agent that only reports removed the new flow, and nine restarts lost none of 3,000 packets.
