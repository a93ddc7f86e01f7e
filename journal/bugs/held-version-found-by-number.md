# held-version-found-by-number

**Found by** the reviewer of the code (a model), as a lead.

**How it showed.** By reading. A test then showed it: after a recovery with a loss, a read at a held number gave the lost version, tagged fresh, in
place of the new one with that number.

**Cause.** Holds, and the ring too, looked a version up by its number alone.

**Fix.** Both ask the lineage whether the version was given up.

**Test.** `TestAHeldVersionGoesWithARecoveryThatGivesItUp` in client.

**Cost.** None seen.
