# audit-skips-neighbours-address

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** Hosts reached another region's router at its address on a direct link, with no firewall, and `audit` ended with 0.

**Cause.** A prefix was split only by the tables of a way's steps. The neighbour's table was read with no step there.

**Fix.** The follower records every table in which it looks an address up, and audit splits by all of them.

**Test.** The case `routers/audit-skips-neighbours-address`, and `TestAuditTriesANeighboursAddressAnywhereInItsSubnet`.
