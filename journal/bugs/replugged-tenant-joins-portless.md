# replugged-tenant-joins-portless

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** A tenant's port was taken out and put back. Its packets went to another customer until its rule returned, which needs a quorum.

**Cause.** A tenant's rule only outranked the rule for any port, so the packets fell to that wherever it was absent.

**Fix.** A bar is kept by the port's name, and a port gives portless services nothing until the agent knows its name. See [guards](../guards.md).

**Test.** `TestATenantWithoutItsRuleGivesAPortlessServiceNothing` in lab/ovs, and the case `ovs/replugged-tenant-joins-portless`.
