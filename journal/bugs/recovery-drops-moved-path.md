# recovery-drops-moved-path

**Found by** the tester of fences and forwarding (a model), by trying the fix for [recovery-keeps-former-firewall](recovery-keeps-former-firewall.md) on real bridges.

**How it showed.** A fibre was cut after the backup, and a service moved to another path through the same firewall. The cluster was recovered, and the agents followed three seconds apart. No change
of the plan was made or lost. The service lost 1,248 of 1,609 packets when its first switch followed first, and 304 of 1,597 when that followed last. It lost none with the cut before the backup, and none before that fix.

**Cause.** A path that leads to a restored switch is withdrawn unless the backup's rules take it to its firewall. The backup has no rules for a path that was laid after it.
So the guard against a firewall that has lost its role also stops paths when no role has changed.

**Open.** `TestARecoveryKeepsAFirewalledPathThatHasMovedSinceTheBackup` in internal/controller/forwarding shows it.
