# relay-reads-tags

**Found by** a model, reading the design of tags against [relaying](../relaying.md). It was never in a release.

**How it shows.** A switch that has lost the controllers reports its entries through its neighbours. They read the tags of services that they never carried, and can then send to those tenants.

**Class.** isolation.

**Cause.** A poll was signed, and only its answer was sealed. A query leaked too: a page of flows is asked for by its first key, and an arrival's key holds its tag.

**Fix.** A poll's reports and queries are [sealed for every controller](../keeping-tags-secret.md).

**Test.** `TestNothingThatNeighboursRelayHoldsATag` in lab/sim. With nothing sealed the neighbours see 2,500 of 2,500 tags, and with open queries one.
