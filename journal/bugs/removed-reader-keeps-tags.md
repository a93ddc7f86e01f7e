# What a removed reader has read still opens any service

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** A reader printed a switch's flows, and its key was removed. 15 s later a captured switch used one of those tags, and reached a tenant past its firewall.

**Cause.** Tags were hashes under a seed that never changed.

**Fix.** The change that ends any key renews the seed, and each service gets a new chain with no packet lost. [Renewing tags](../renewing-tags.md) has the design, its cost and its limits.

**Tests.** `TestTheEndOfAKeyRenewsEveryTagAndLosesNoPacket` and `TestAServiceThatIsDownKeepsNoFormerTag` in internal/controller/paths, and the case.
