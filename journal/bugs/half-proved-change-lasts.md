# half-proved-change-lasts

**Found by** a tester (a model), by looking for other cases of [undone-change-not-told](undone-change-not-told.md).

**How it showed.** A port was rewired and put back while its switch was out of reach. A lying home then proved the links of the plan in between, and not their far ends. Twenty minutes later the switch still
held that plan, with the gate of a planned link shut. A gate on a link that has left the plan could stay open in the same way, if its neighbour went along.

**Cause.** A switch put off telling its homes what it holds until all its neighbours were proved. Honest homes prove only the neighbours of their own plan, so that never came, and they still had its older word.

**Fix.** It waits for 500 ms at most.

**Test.** `TestUndoneChangeThatALiarHalfProvesDoesNotLast` in internal/switches/reporter.
