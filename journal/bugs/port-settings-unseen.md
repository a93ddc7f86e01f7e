# port-settings-unseen

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** A bridge dropped every packet under `no-forward`, `no-receive`, protected ports or a spanning tree, and `trace` said "delivered".

**Cause.** The agent read none of those settings.

**Fix.** It reports them as [traits](../port-traits.md). The last two come from the database, once a second.

**Test.** The case `routers/port-settings-unseen`, and `TestWhatKeepsAPortFromPassingPacketsIsReported`.
