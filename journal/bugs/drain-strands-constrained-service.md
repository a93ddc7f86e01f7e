# drain-strands-constrained-service

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** The only link that a service's constraint allows was drained. There was no objection, and the service went down.

**Cause.** The guard asked only whether both ends and the policy's roles were in one connected part.

**Fix.** The guard compares services as the preview does. See [foretelling](../foretelling-stops.md).

**Test.** `TestTheDeskNamesEveryServiceThatTheControllersThenStop`, and the case.
