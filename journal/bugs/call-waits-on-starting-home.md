# call-waits-on-starting-home

**Found by** the model that measured ten times the network ([tenfold.md](../tenfold.md)).

**How it showed.** With two controllers killed every 10 s, the p99 was 2.9 s at that size.

**Cause.** A homeless switch made one pressing call, to whichever home accepted its dial first. A controller that is starting or paused accepts at once and answers late, while the switch's other calls wait as spares.

**Fix.** The switch's other calls are [backups](../backup-calls.md), which a home with nothing more pressing to do lets in at once. They are withdrawn when all is saved.
The first fix, that of [only-silent-homes](only-silent-homes.md), made one more call pressing every 100 ms, or later after a long wait.

**Test.** `TestAPressingCallThatIsNotAnsweredHoldsUpNoOther` in `agent`.

**Cost.** Up to two more dials for each home after an outage.

**Not measured.** The run at ten times the network needs several machines, and has not been repeated. On one machine it has, and got worse: see [promise-4-missed](promise-4-missed.md). [cost-of-fixes.md](../cost-of-fixes.md) has two kills in every burst on the reference network.

**With no sessions.** The calls and their tests are gone, since a restart needs no handshake. `TestARestartedControllerCarriesItsShareAtOnce` in lab/sim and `TestASwitchWhoseHomesAreGoneFindsAControllerWithinASecond` in internal/switches/reporter hold the outcome.
