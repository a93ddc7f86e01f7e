# A trial of the new driver began before the last one's repair

**Found by** CI, at 5bc4cdcc, under the race detector and with no stall. It is probably a fault of the test.

**How it showed.** `TestOnRealBridges/an_agent's_restart_loses_no_packet` said "the service is stopped in 1 versions". No packet was lost. Fourteen plain runs did not repeat it.

**Likely cause.** The trial before it cuts a link and repairs it. `awaitDelivery` then took the links' states from the test's follower, which lags the agents' receipts. A version from before the cut passed for one after the repair,
so the next trial could begin while the link was still coming back, and count that version against the restart.

**The evidence.** The lead (a model) made the follower lag by 150 ms a version during the cut. One of the five runs that got so far then had the link down in the restart's trial, and the other four passed. With the fix, six of six passed under that lag, which the unfixed test would also do about one time in four.
That is not the very symptom that CI saw, whose version was not logged. So a restart that really stops a service for one version is not ruled out, and the trial still fails on one.

**Fix.** `awaitDelivery` also waits until its version holds each agent's last saved report. No assertion, limit or workload changed.

**Second reader.** Another model read the change, and ran nothing. It found the test as strict, and no caller at which the new wait can hang.
