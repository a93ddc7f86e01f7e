# one-way-cut-not-relayed

**Found by** a model tester, on real processes.

**How it showed.** A switch could hear the controllers but not send to them. While rules were pushed to it, it did not turn to its neighbours, and a dark link stayed usable.

**Cause.** Any message of a controller counted as proof of reach, pushes included.

**Fix.** Only an answer counts: an echo, a receipt, a refusal, or a bare word of credit. See [mending a way](../mending-a-way.md).

**Test.** `TestPushesDoNotKeepASwitchThatCannotSendFromItsNeighbours` in internal/switches/reporter, and the case `agents/one-way-cut-not-relayed`.
