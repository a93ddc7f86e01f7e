# restart-hides-one-way-failure

**Found by** CI: in one run of `record/faults`, twenty fresh answers had a link up that had lost all frames one way for over 4 s. Earlier runs with the same seed had passed.

**Promise.** A link that fails one way is reported down after four missed keep-alives (P85). A stopped agent's links are kept for 10 s "unless it is back".

**Class.** answer, for up to 10 s. It takes a one-way failure within four keep-alives of an agent's orderly restart.

**Cause.** An agent that stops asks its neighbours for 10 s, and one that starts gives its own links 10 s. Only an echo replaced those deadlines, and no echo crosses a link that fails one way.
So both ends waited out the 10 s, though one of them heard the other all the while.

The failing run's record was not kept, so that it was this is inferred. Its episode began as a theft ended. A theft holds up the operator's changes of keys, and each of those restarts an agent. So a restart was likely in the episode's first second.

**Fix.** An end that is still heard after its own hold time, and does not echo, is deaf, and the link falls.

I (a model) first thought of cutting the deadline at the first keep-alive of the new run. That would drop links for an agent that sends one frame and is then starved of CPU, as is likeliest at its start. The rule that was kept needs a second frame, sent a whole hold time later.
The record check could have excused the restart instead. It is unchanged.

**Left.** A link that fails both ways during a restart, and keeps its light, still takes the 10 s. Nothing tells that from a slow restart.

**Test.** `TestARestartHidesNoOneWayFailure` in internal/switches/reporter. Seven of its twelve cases failed before.
