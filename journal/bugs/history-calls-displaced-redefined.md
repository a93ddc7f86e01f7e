# history-calls-displaced-redefined

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 35b81342. An earlier tester had seen it, with no script. **Area:** mirrors.

**How it showed.** An application put a service once, and the operators then added one that overlaps it. `service history` said that it "was redefined", with the definition that it had before.

**Cause.** `step.causes` in `internal/mirror/causes.go` takes any difference of the stored service for a new definition, and displacing a service clears its number.

**Fix.** A displacement, and the put that ends one, each have words of their own.

**Test.** The case `answers/history-calls-displaced-redefined`, and `TestAHistoryTellsADisplacementFromANewDefinition` in internal/mirror.
