# dummy-counts-as-delivery

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** It was read in the code: `trace` would call a packet that is routed to a dummy interface delivered. The case needs a kernel with such interfaces, and has not been run.

**Cause.** `plainKinds` listed `dummy`.

**Fix.** A dummy is a sink, like the loopback.

**Test.** The case `routers/dummy-counts-as-delivery`, and `TestARouteToADummyDrops`.
