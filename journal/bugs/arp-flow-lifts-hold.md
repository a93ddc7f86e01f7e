# A flow for ARP keeps a lost hand-over from being held

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** The operator's bridge had a default route, and `arp,actions=normal`. When the flow to the hand-over was deleted, the agent wrote no hold, and 20 of 20 packets went round the firewall.
The same happened beside `arp,actions=flood`, and beside `dl_type=0x88cc,actions=controller`. Most bridges have one of those. Without them all 20 were dropped.

**Cause.** `destinations.add` in `agent/internal/bridge/holds.go` takes any flow with no prefix for one that matches all IP packets, though it names another Ethernet type. So such a flow counts as handing every prefix over.
By reading, `arp,actions=output:2` likewise counts as routing every prefix. It is a hole in the fix of [lost-hand-over-goes-round](lost-hand-over-goes-round.md).

**Fix.** A flow counts only for the family of IP that it can match. One for a single protocol or for multicast frames, with no prefix and no group, does not count as handing anything over unless it names the hand-over.
DHCP to a controller would have had the same effect as ARP.

**Test.** `TestAHoldIsOnlyForPacketsThatWouldGoRoundAWaypoint`, and the case `leaks/arp-flow-lifts-hold`.
