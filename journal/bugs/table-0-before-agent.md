# After a reboot, the operator's flows take a service's packets until the agent starts

**Found by** a model, which wrote a case for this admitted limit.

**How it showed.** A bridge rebooted, and the operator put back a default route before the agent started. A tenant's packets left by it, with no firewall.

**Cause.** Flows go with the daemon, and only the agent writes Cairn's.

**What was tried.** Only the database outlasts the daemon. So a fix needs a setting that does nothing to a running bridge, and shuts a new one. The only such setting that was found is `other_config:flow-restore-wait`. It was set by hand on a real bridge, in one run.

| With the key set | Of 20 packets |
|---|---|
| The tenant's, by the default route, after a restart of the daemon | 0 leaked |
| Those of another bridge of that daemon, at the same time | 0 arrived, against 20 before |
| The tenant's, after the bridge was deleted and made again | 20 leaked |

So it mends half of the bug, and a machine that is managed through any bridge would be out of reach whenever its agent failed to start. The agent does not set it. A table's limit and a port's settings act at once, so they would have to be lifted while the agent runs, and a crash would leave them so.

**Fix.** The setting that outlasts the daemon is the port's bridge. A tenant's port is now in [Cairn's own](../pipeline-contract.md), which starts empty and drops all.
A service that names no first port is another matter: it gets only what the operator's flows hand over, so those must come back together with any default route.

**Test.** The case `ovs/table-0-before-agent`.
