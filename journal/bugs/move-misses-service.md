# The move passed over a service that was newer than its file

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Its packets kept to the default route, round the firewall.

**Cause.** The move compares its file only with the old agent's record, which stops changing at the upgrade. A switch's key cannot read the services.

**Fix.** To the new agent this is a lost hand-over, and it holds the prefix once the rule comes: [holding-a-lost-hand-over](../holding-a-lost-hand-over.md).

**Test.** `lab/cases/leaks/move-misses-service`, and `TestAHoldIsOnlyForPacketsThatWouldGoRoundAWaypoint`.

**Cost.** Until the service's path is moved, its packets go as they did before it was added.
