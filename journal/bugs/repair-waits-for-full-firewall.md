# Half of a diverse pair waits for a firewall that has no room

**Found by** the model that read the ported cases. In `diverse-waits-for-full-table` the full switch is a transit switch, which needs no rule any more, so that case could no longer fail.

**How it showed.** The firewall of one half lost its power. The cheapest other firewall had full tables, and a dearer one had room. 15 s later the service was still down, in 4 of 16 runs over several commits.
In the last four the set-up also waited for the pair to settle, and none of those failed. Two services that were no pair went round the full firewall, in their one run.

**Class.** loss.

**Cause.** Not confirmed. `fails` knows that a waypoint installs nothing only by a chain that is still in the view. `pair.goOn` retires such a chain before it searches, so the next search probably takes the same waypoint.

**Open.** Make room at the firewall, or drain it.

**Test.** The case of this name, which shows it only sometimes.
