# At a full table a renewal of the tags never ends

**Found by** a model, as a tester who wrote none of the code, in the first form of [renewing tags](../renewing-tags.md), before any release.

**How it showed.** An old tag went on delivering. With two full tables, a service that lost its rules in a cut stayed down, as other services' new chains took their places.

**Cause.** A new chain had to fit beside the old one, unless its service was down.

**Fix.** At a full table the rule with the old tag goes first. That stops the service for a few commits.

**Test.** `TestARenewalEndsThoughTablesAreFull` in internal/controller/paths.
