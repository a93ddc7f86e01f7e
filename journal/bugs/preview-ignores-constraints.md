# preview-ignores-constraints

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A change unwired the last way that met a service's `avoid_switches`. The preview counted no loss, and `apply` had no objection.

**Cause.** The desk reduced a service to its two switches.

**Fix.** It asks `lawful` for each service's way before and after, and compares them by name. See [foretelling](../foretelling-stops.md).

**Test.** `TestTheDeskNamesEveryServiceThatTheControllersThenStop`, and the case.
