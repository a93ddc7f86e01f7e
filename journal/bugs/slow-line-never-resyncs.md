# slow-line-never-resyncs

**Found by** a model tester, on real processes.

**How it showed.** An agent with 20,000 flows restarted behind 192 kbit/s. After 100 s the view still had deleted flows and a dark link.

**Cause.** The ports came with the first page of flows. That was asked of all three homes on a fixed timer, so its copies filled the line. An agent also closed a stream after 1 s without a whole TLS record, and a controller after 2 s without an acknowledgement. Which of those did most was not measured.

**Fix.** The ports are read apart. A large page is asked of one controller, and of no other while its bytes arrive. Either end lets a message stall for 10 s. See [links before flows](../links-before-flows.md).

**Test.** `TestHomesThatTrickleAPageDelayASurveyOnlyOnce` in internal/switches/reporter, `TestAStreamOutlastsARecordThatTakesSeconds` in agent, and the case `agents/slow-line-never-resyncs`.
