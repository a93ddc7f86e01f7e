# An old state file revives a removed service

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** An agent's `state` setting was changed, and later changed back while there was no quorum. A service that had been removed in between carried again.

**Cause.** Any file of the present boot was believed.

**Fix.** Each write of the file has a serial, which counts runs and then writes. The agent copies it to the `external_ids` of Cairn's bridge, and uses no file that is behind that. This covers a copy that is put back, too.

| Rejected | Why |
|---|---|
| The serial in a flow | It is exact, but a restart of ovs-vswitchd loses it. |
| Believing only the rules whose flows the bridge has | An upgrade of the agent changes the flows, and would stop every service. |
| The layout's record | Each write there has ovs-vswitchd read its settings anew. |

**Cost.** Up to two small transactions a second, while rules change. A switch with a stale file carries nothing until the controllers answer.

**What is left.** The database is up to half a second behind, or more while it is away, so a file that is stale by less than that when its agent stops is believed. So is a file of 17bc9f12, which has no serial, as the upgrade needs.

**Tests.** `TestAnOldStateFileRevivesNoRule` in agent/internal/bridge, and the case.
