# restart-sends-tenant-by-portless

**Found by** a model tester, who drew up the list of bugs in services on bridges.

**How it showed.** After a restart of `ovs-vswitchd`, a portless rule returned before a tenant's, and took its packets to another customer.

**Cause.** A tenant's rule only outranked the rule for any port, so the packets fell to that wherever it was absent. The one came back as a repair, and the other as routine work.

**Fix.** Bars, and drops for narrower prefixes, go in the same change as any first rule that could take their packets. See [guards](../guards.md).

**Test.** `TestNoRuleReturnsToARestartedSwitchBeforeThoseThatOutrankIt` in internal/controller/forwarding, and the case `ovs/restart-sends-tenant-by-portless`.
