# An old state file is believed if the last release wrote it

**Found by** a model, as a tester who wrote none of the code.

**How it shows.** An agent gets another `state` as it is upgraded, and a service is then removed. The setting is rolled back while there is no quorum. The new agent installs the old file's rules, and the removed service carries again.

**Class.** packets that go where they must not.

**Cause.** `openState` believes any file with no serial, whatever the database has.

**Open.** Such a file is the true one after going back to the last release, so the serial alone cannot tell. The manual does not state the exception.

**Test.** lab/cases/renewal/last-releases-state-file-believed.
