# absent-soon-after-outage

**Found by** the tester of the core (a model).

**How it showed.** After an outage of 55 s, two late switches were absent 62 s later, not 150.

**Cause.** Only a gap of 65 s counted as a break, since a quiet network could go a minute with no report.

**Fix.** With a pacemaker alive, 20 s is a break. A new kind of heartbeat begins the rule, so stored blocks keep their roots. See [silence.md](../silence.md#pacemakers).

**Test.** `TestEverySwitchHasTimeToReturnAfterAnOutage` and `TestPlainHeartbeatsKeepTheFormerRollCall` in internal/state/view.

**Cost.** An outage of under 20 s still counts as silence; the 90 s allow for it. Controllers, mirrors and local copies must be upgraded before any agent.

**Wrong turns.** A gap in block time would show an outage of the controllers, but not one of the management network.
