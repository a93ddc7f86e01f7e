# The example that computes routes never said that they were stale

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** With three controllers down, both programs in `examples/localroutes` printed a route as they print a fresh one. Users are meant to copy them.

**Cause.** Neither looked at an update's tag.

**Fix.** Each prints a route again when it turns stale, with `(stale)`, and when it is fresh again.

**Test.** `TestARouteIsPrintedAgainWhenItTurnsStaleOrFresh`, and `lab/cases/answers/localroutes-never-says-stale`.
