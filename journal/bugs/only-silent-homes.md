# only-silent-homes

**Found by** the model that ran the storm of 30 minutes, as waits of 5 s with two liars. The tester of load (a model) showed that it needs no liar.

**How it showed.** c4 and c5 restarted, and a second later c1 and c6 were paused in a burst. A sixth of the switches waited up to 4.5 s, and the run's p99 was 2,198 ms.

**Cause.** A switch with any open connection called its other homes as a spare. A paused home keeps its connections open, and a busy one lets spares in at a sixteenth of its rate.

**Fix.** A starved switch makes its spare calls again as [backups](../backup-calls.md), which a home lets in at its usual rate while its own reports commit in time.
Such a call is not withdrawn when the receipt comes, or each late report would cost two dials for each home.

The first fix, which the figures below are of, made one more call pressing every 100 ms.

**Test.** `TestASwitchWhoseHomesAreAllSilentIsPressing` in `agent`. The tester's drill then had a p99 of 326 ms, 409 in its worst 5 s, and a longest wait of 586 ms.

**Cost.** As first written it nearly doubled the backlog after an outage, so the 100 ms then grew with the time that the switch had already waited, up to 4 s.
With that the drill's p99 was 292 and 276 ms. [cost-of-fixes.md](../cost-of-fixes.md) has the figures.

With `swamp` in place of the pauses the p99 can still be over 500 ms. In one counted run the restarted homes had taken back about 3,500 of their 12,000 switches when the burst came. Then 3,600 backup calls came in 0.8 s, while commits
nearly stood still for 0.4 s on full cores. A home makes 1,200 handshakes a second, so this is the limit of [backlog-after-outage](backlog-after-outage.md) again.

With backup calls, one run of that drill had a p99 of 253 ms, 343 in its worst 5 s, and a longest wait of 489 ms.

**With no sessions.** The calls and their tests are gone, since a restart needs no handshake. `TestARestartedControllerCarriesItsShareAtOnce` in lab/sim and `TestASwitchWhoseHomesAreGoneFindsAControllerWithinASecond` in internal/switches/reporter hold the outcome.
