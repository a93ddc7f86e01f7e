# pair-waits-for-unplugged-twin

**Found by** the model testers who drew up the list of bugs.

**How it showed.** One of a pair lacked its last port, and only one way was left. Both were down.

**Cause.** The only way was kept for the first by name, whether or not that could be laid.

**Fix.** The second lays its rules too, and turns into them if the first does not carry 750 ms later. That also covers full tables, which the view does not show. See [lawful-paths](../lawful-paths.md).

**Test.** `TestTheOnlyWayIsNotKeptForOneOfAPairThatCannotBeLaid` in internal/controller/forwarding, and the case of this name.

**With source routes.** It came back, and [was fixed again](../switching-to-segments.md#what-the-old-tests-found). The test is now in internal/controller/paths.
