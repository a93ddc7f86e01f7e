# One on-call key could drain for 100 years

**Found by.** The tester of the plan and its tools (a model).

**How it showed.** A program other than `cairnctl` signed such a drain, and it was certified. The reviewer of the code (a model) added that one past the year 9999 should break `status --json` for everyone, and on the released programs it does.

**Cause.** The limit of 30 days was in the command alone, because the plan has no clock.

**Fix.** `Plan.Admit` compares each new drain with the time of its block; see [admitting-changes.md](../admitting-changes.md). It allows a minute more, since the drain is dated by an earlier block, and block time can step back. A stored drain keeps its expiry, and its root. `Drain.End` shows one past 9999 as the start of that year. It can be ended, and its expiry cannot be copied to another link.

**Test.** `TestANewBlockTakesNoDrainOfOverThirtyDays` in internal/replica/derive, and `TestAStoredDrainWithNoEndCanBeShownAndEnded` in internal/state/plan.

**Cost.** One more look at a change while its block is made. Reports take no part in it.

**Tried and weighed.** My first version decoded the edit again for this, on the path that reports wait for. It now reads the drains of the next plan, which verification has already made.
