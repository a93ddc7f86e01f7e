# drain-strands-constrained

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** On real bridges, a switch was drained that left a service only a way which it must avoid. There was no objection, and the service went down.

**Cause.** The guard asked only whether both ends and the policy's roles were in one connected part.

**Fix.** The guard compares services as the preview does. See [foretelling](../foretelling-stops.md).

**Test.** `TestTheDeskNamesEveryServiceThatTheControllersThenStop`, and the case.
