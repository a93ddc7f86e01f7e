# console-knows-one-waypoint

**Found by** a model that tried the console in a real browser.

**How it showed.** Under `firewall;nat` the map marked only the firewall. With the NAT cut off, the card said that no required switch was in reach, though the firewall was.

**Cause.** The page predates policies with several roles. It drops `furtherWaypoints`, and `whyNoRoute` has one sentence for any policy.

**Fix.** The map marks every waypoint, and the reason lists the roles of the policy in order. It does not work out which of them is out of reach, so it no longer claims that all are.

**Test.** `TestTheConsoleNamesTheRoleThatIsOutOfReach` shows the sentence. The missing mark has no test.
