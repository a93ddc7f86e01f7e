# pair-shares-a-risk

**Found by** the model that wrote [diverse-pairs](../diverse-pairs.md), as a limit of that design. Another model then reproduced it.

**How it showed.** One of a diverse pair lost its path, and turned onto its partner's. The partner's next way had a full table, so 200 rounds later both still crossed one switch.

**Cause.** `pairedRoute` moves both at once, and neither waits for the other to leave.

**Fix.** Neither is given a route that shares a risk with the other's working path. The one that works moves first, and the other waits. See [lawful-paths](../lawful-paths.md).

**Test.** `TestOneOfAPairDoesNotTurnOntoItsPartnersPath`.
