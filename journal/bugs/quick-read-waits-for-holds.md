# A quick read of all flows waits a minute for a hold that it does not need

**Found by** a tester (a model) of recent fixes, at 87562db2.

**How it showed.** On 66 switches, a Go program that calls `AllFlows` was ended by SIGTERM in mid-read five times. Its next read took 66 s, with no word, though nothing else was reading.
It showed in 2 of 2 runs. In the control, after four interruptions, the read took under a second. `cairnctl export` and `audit` took 1 s, since they go on without a hold.

**Promise.** `client.Client.Hold`: "A single read needs no Hold". docs/reference/limits.md lets only long reads wait for room. **Class:** delay.

**Cause.** Since 305a655b, `eachFlow` calls `secure` whenever there are over 64 switches, and does not begin until it has a hold, even if it would end well within the 5 s for which every version is kept. A dead program's holds last 70 s.
By the code, five slow readers with one key hold up a quick one for up to ten minutes in the same way, and at a mirror so do five at one address.

**Fix** (the model that caused it). With no room, the read goes ahead, and keeps up to 262,144 flows from its caller until all have come. It waits only if there are more, or its version goes.

**Test.** `TestAQuickReadOfAllFlowsNeedsNoRoom` in client.
