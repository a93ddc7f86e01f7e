# An agent that is upgraded before the finalizing loses its facts

**Found by** reading, while [tracing across bridges](../tracing-across-bridges.md#facts) was built.

**How it showed.** Under rules 3 the view saves a report of entries, and keeps one empty flow for them all. The agent had its receipts, so after the finalizing it sent nothing again until a restart or its next survey, up to 22 minutes later.
`audit` names a switch that has the empty flow. But the removal of any entry took that flow along. So did every survey, whose removal of it went in the slower queue, behind the entries.
A recovery to a version under rules 3 brings a survey, so there the switch always looked like one with no facts.

**Cause.** The agent did not know which rules the view was under.

| Option | Verdict |
|---|---|
| A flag in the stream's record, which every receipt shows | The agents of 5be4ffd7 refuse a record with an unknown flag, and they must go on reporting. |
| A new field in the switch's holdings, which homes answer | It needs a new scope, and a case for old homes. |
| Survey whenever the counts differ | Under rules 3 they always do, so a router would read its whole table for days. |
| Ask for the standings, whose proof already has the plan's head | Chosen. No message changes, and old homes answer it. |

**Fix.** A switch with entries asks every 5 s until it has seen rules 4, and then has itself surveyed if it lost any. Until then it sets the empty flow again after each removal.
One that installs rules asks only if the view's count of its flows is wrong, so a network that boots asks nothing.

**Left.** An agent with exactly one entry, whose first answer comes just after the finalizing, waits for its next survey. `audit` names it meanwhile.

**Tests.** `TestEntriesFromBeforeTheFinalizingAreReportedAgain` and `TestTheViewShowsThatItLacksEntriesWhateverIsRemoved`. Neither runs the real programs.
