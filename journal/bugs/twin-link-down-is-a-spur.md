# twin-link-down-is-a-spur

**Found by** a tester (a model), by reading the new status code.

**How it showed.** Two switches are joined only by two links in different ducts, so their services are `protected`. When one link failed they became `spur`, "a link can have no backup", which no alert counts.
The same loss on a ring gives `unprotected` and a ticket.

**Cause.** The search for another way between two neighbours passed over every link that joins them directly.

**Fix.** Two such links that share no risk are another way.

**Test.** `TestALinkWhoseParallelInAnotherDuctIsDownIsNoSpur` in internal/query/census.
