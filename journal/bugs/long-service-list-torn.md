# A long list of services mixed versions

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** An application with 10,500 services changed its first and last in one write. `service list` named one version, and showed them with two revisions.

**Cause.** Each page was a read of its own, at the newest version. It could not have named a version for long, as a status was given only for the last 5 s.

**Fix.** The list is one read, which holds its version. An older version's status comes from a second index. See [lists of services](../lists-of-services.md).

**Test.** `TestASlowListIsOfOneVersion` and `TestAHeldVersionKeepsItsStatus` in `client`, and `lab/cases/clients/long-service-list-torn`.
