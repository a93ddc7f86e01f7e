# new-filter-skipped-without-agent

**Found by** a tester (a model), with packets, before any release.

**How it showed.** With the agent dead, `port adopt --filtered`, `hand-over --filtered=true` and the adoption of an appliance all succeeded, and every packet still went round the new filter.

**Cause.** The commands changed only the record. The flows were the agent's to change.

**Fix.** A command that changes a port's filter or shared VLANs deletes the flows that admit its packets, and empties the cache. For a first appliance it deletes the way back from the waypoint's filter. With a live agent that loses packets for a moment.

**What is left.** An agent that was only paused may write the old flow again before it reads the record, and then corrects it.

**Test.** `TestANewFilterIsNotSkippedWhileTheAgentIsDead`.
