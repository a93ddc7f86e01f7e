# restart-hides-one-way-failure

**Found by** CI: in one run of `record/faults`, twenty fresh answers had a link up that had lost all frames one way for over 4 s. Earlier runs with the same seed had passed.

**Promise.** A link that fails one way is reported down after four missed keep-alives (P85). A stopped agent's links are kept for 10 s "unless it is back".

**Class.** answer, for up to 10 s. It takes a one-way failure within four keep-alives of an agent's orderly restart.

**Cause.** An agent that stops asks its neighbours for 10 s, and one that starts gives its own links 10 s. Only an echo replaced those deadlines, and no echo crosses a link that fails one way.
So both ends waited out the 10 s, though one of them heard the other all the while.

The failing run's record was not kept, so that it was this is inferred. The link was between s10 and s13, and its failure began at 52.1 s. The same seed's operator gives s13 a new key, which restarts its agent, at 57 s on an idle machine and at 129 s or later on a busy one.
23 more episodes showed nothing, as only one had a restart in its first second. With the deaf end restarted on purpose after 400 ms, 54 of 61 answers were wrong before the fix. After it 6 of 59 were, and the three that were printed were of a link that had failed both ways.

**Fix.** An end that is still heard after its own hold time, and does not echo, is deaf, and the link falls.

I (a model) first thought of cutting the deadline at the first keep-alive of the new run. That would drop links for an agent that sends one frame and is then starved of CPU, as is likeliest at its start. The rule that was kept needs a second frame, sent a whole hold time later.
The record check could have excused the restart instead. It is unchanged.

**Left.** A link that fails both ways during a restart, and keeps its light, still takes the 10 s. Nothing tells that from a slow restart.

**Test.** `TestARestartHidesNoOneWayFailure` in internal/switches/reporter. Seven of its twelve cases failed before.
