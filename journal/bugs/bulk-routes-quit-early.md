# bulk-routes-quit-early

**Found by** the second tester of the clients and connectors (a model), by reading the fix of bulk-routes-time-out, and then on a real cluster.

**How it showed.** A client had no route to the controllers for 4 s, in the middle of a long `Routes` call. The call failed within 3 s, though it is to go on for as long as answers come every 10 s.
It outlasted a pause of all controllers for 5 s.

**Cause.** The 10 s are only the timeout of a request. One that fails at once, as a dial to an unreachable network does, is not sent again unless another was answered meanwhile.

**Fix.** Once a call has had an answer, a request that fails is sent again every 30 ms, until 10 s have passed since the last answer. A controller's word that the version has gone still ends the attempt
at once if nothing else was answered meanwhile, since the read must then start again at a newer version.

**Test.** `TestManyRoutesOutlastAShortOutage` in client.

**Cost.** A call whose cluster has gone for good fails 10 s later than it did.
