# diverse-waits-for-full-table

**Found by** the model testers who drew up the list of bugs.

**How it showed.** One of a pair stayed down behind a full table, though a third way was free and diverse.

**Cause.** A service with a partner got no rival routes.

**Fix.** It gets them like any other, beside its partner's path. See [lawful-paths](../lawful-paths.md).

**Test.** `TestConstrainedServicesGoRoundAFullTable` in internal/controller/forwarding, and the case of this name.
