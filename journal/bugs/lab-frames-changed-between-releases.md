# lab-frames-changed-between-releases

**Found by** the upgrade's drill in CI, which ran out of time.

**How it showed.** Once the first process of simulated switches had moved to the new release, its switches never settled. The product was not at fault.

**Cause.** To carry probes, the lab's frames between processes had gained a byte for their kind. The processes of the last release read that as the start of a link frame, so no link between old and new switches came up.

**Fix.** The kind is in a byte of the port's place that was always zero, and link frames are as they were.

**Test.** `TestUpgradeAndGoBackUnderLoadWithALiar` in lab/runbook.
