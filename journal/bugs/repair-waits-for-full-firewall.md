# Half of a diverse pair waits for a firewall that has no room

**Found by** the model that read the ported cases. In `diverse-waits-for-full-table` the full switch is a transit switch, which needs no rule any more, so that case could no longer fail.

**How it showed.** The firewall of one half lost its power. The cheapest other firewall had full tables, and a dearer one had room. 15 s later the service was still down, in 4 of 16 runs over several commits.
In the last four the set-up also waited for the pair to settle, and none of those failed. Two services that were no pair went round the full firewall, in their one run.

**Class.** loss.

**Cause.** The first guess was that the stalled chain is retired and forgotten. A trace in the deriver's harness showed it remembered: the half laid and retired a chain by the same firewall every two rounds.
No other route was left beside what its partner had reserved, backups included. A search then falls back on the waypoint that stalls, and so the partner was never asked to make room.

**Fix.** For a pair, a route by a waypoint that has just failed to install its rule is no route. The partner then gives up backups, or moves.

**Tests.** `TestOneOfAPairGoesRoundAFirewallThatInstallsNothing` in internal/controller/paths, which failed before the fix. The case of this name passed 7 runs of 7 after it, which alone would prove little.
