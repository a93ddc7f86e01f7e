# dead-switch-blocks-puts

**Found by** a model, in the project's own notes.

**How it showed.** An application removed services that start at a dead switch. After 138,000 under the default grant, every new service was refused, wherever it started.

**Cause.** Each holds its number until that switch acknowledges a later time, and those were bounded for the whole application.

**Fix.** Past that bound, a put is refused only if its own first switch holds many. See [writes within their grants](../writes-within-grants.md).

**Test.** `TestServicesThatWereRemovedAtADeadSwitchBlockNoPutElsewhere`.
