# quiet-switch-waits-for-credit

**Fixed, but for a handful of switches.** Found by the engineer who traced the load (a model). It was never released.

**How it showed.** After a load or a backlog, some switches held their changes for up to 6 s while the controllers were idle. Each signed its next report just as its quiet ended.

**Cause.** A busy controller answers with no credit, and asks for quiet. It grants credit unasked only to a switch in its line. A switch leaves the line when it turns to another home or its grant lapses, and does not ask a home that is quiet.
That it loses its place in those two ways is from reading the code.

**Fix.** Once it is calm, a controller sends credit to each switch that is still quiet and was last told of none. Those go at the pace of the standbys' receipts, and in the same queue. [socket-queues](../socket-queues.md#quiet-switches-with-no-credit) has the figures, and what is left.

**Test.** `TestAStaleControllerQuietsACrowdAndThenDoesAllThatItsRetriesWould` in internal/controller/delivery.
