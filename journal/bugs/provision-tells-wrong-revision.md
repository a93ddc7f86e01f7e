# provision-tells-wrong-revision

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** A repeated `service put` or `provision.py` told a revision that the service did not have, so `--if-revision` with it failed.

**Cause.** Both gave the write's number. A put that changes nothing keeps the old revision.

**Fix.** Both read the revision back, at the receipt's version or later. `put` prints one only if all its services have the same, and that is not past its own write: a later one is another writer's, and a condition on it would overwrite that writer unseen. `remove` prints none.
Giving every put a new revision would have been simpler, but a repeated put would then fail other writers' conditions. `Saved.Revision` in Go stays the write's number, as its comment always said.

**Test.** `TestARevisionIsToldOnlyIfEveryServiceHasIt` in internal/cli/provision.
