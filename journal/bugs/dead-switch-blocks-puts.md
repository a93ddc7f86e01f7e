# dead-switch-blocks-puts

It is open. The project's own notes admitted it, and a model wrote this page.

**How it shows.** An application removes services that start at a dead switch. After 138,000 under the default grant, or 130 under the test's, every new service is refused, wherever it starts.

**Cause.** Each holds its number until that switch acknowledges a later time, and `transaction.takeNumber` bounds those for the whole application.

**A fix to try.** Bound them for each switch. That changes what a block does, and must still keep a stolen key from using up the numbers.

**Test.** `TestServicesThatWereRemovedAtADeadSwitchBlockNoPutElsewhere` in client.
