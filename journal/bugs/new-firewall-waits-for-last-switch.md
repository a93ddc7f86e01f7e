# new-firewall-waits-for-last-switch

**Found by** the model testers who drew up the list of bugs.

**How it showed.** The firewall died, and the last switch's table was full. The service stayed down, though a second firewall could join the old path.

**Cause.** Every label names the firewall, so the last switch needs a new rule.

**Fix.** After 3 s, a switch that answers but has taken no rule gets the new one in exchange for the broken path's, which a full table allows. Joining the old rules instead would let them name a firewall that their packets had not passed, so that was not built. If the link returns while the exchange is on its way, the path loses packets until the repair ends.

**Test.** `TestAPathGetsAnotherFirewallThoughItsLastTableIsFull` in internal/controller/forwarding, and the case of this name.

**With source routes.** It came back, and [was fixed again](../switching-to-segments.md#what-the-old-tests-found). The test is now in internal/controller/paths.
