# lost-firewall-slow

**Found by** the drill with 100,000 services on the reference network.

**How it shows.** A firewall that 9,300 services pass loses both of its links. The last of them is back after several seconds, and other repairs are slower meanwhile. The target is 400 ms at p99.

**Cause.** No bypass may skip a waypoint, and every label [names its firewall](../naming-the-waypoint.md). So each of those paths is laid again from end to end.

**Test.** `TestAPathThatLosesItsFirewallKeepsItsRulesElsewhere` in internal/controller/forwarding counts the rules that are laid again far from the firewall.

**Open.** [What bounds a repair](../repair-speed.md) has the figures, what was made faster, and why a path does not keep its rules. [Later work](../national-services.md) on the rounds left the drill's p99 as it was.
With [larger rare rounds](../rounds-in-a-disaster.md) the model takes 2.8 s at one round in eight. The drill has not been played since.

**With source routes.** Still open, and shorter. A service needs three new rules, in two commits. With no delay in the log, 9,300 are back after 560 ms of block time: `TestTheServicesOfALostFirewallAreBackWithin400Milliseconds` in internal/controller/paths.

**Fixed** for the rounds' part: [their bounds grow](../repairs-at-national-size.md) with the ticks that they stand for, and that test passes. The two commits remain, since [one would break paths](../chains-and-tags.md).
