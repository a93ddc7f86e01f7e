# preview-misses-wired-tenant-port

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A link was planned at a port where services end. The preview showed no effect, and they all went down.

**Cause.** Only the controllers knew that rule.

**Fix.** The desk asks `lawful`, which has it. See [foretelling](../foretelling-stops.md).

**Test.** `TestTheDeskNamesEveryServiceThatTheControllersThenStop`, and the case.
