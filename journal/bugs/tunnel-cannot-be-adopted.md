# A tunnel could not be adopted, and then worked in no bridge

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** `port adopt` failed with "File exists", however often it was run.

**Cause.** `ovs-vswitchd` adds the tunnel to its new bridge while the old one still has it, and tries again only at the next change.

**Fix.** If an adopted port has no number, the command raises `next_cfg` once more before it gives up.

**Test.** `lab/cases/traffic/tunnel-cannot-be-adopted`, and `TestSettingsThatGoOnWorkingAreNoObstacle`.

**Cost.** None.
