# drain-ends-early

**Found by** a reviewer of the stated limits (a model), in the threat model.

**How it showed.** A lying leader could end a drain 10 s early, and a step of most clocks at once. Routes then returned to the drained link.

**Cause.** Voters admitted any block time within 10 s of their wall clocks.

**Fix** (a model). See [drains-and-clocks.md](../drains-and-clocks.md).

**Tests.** `TestTwoLeadersCannotEndADrainEarly` and `TestADrainOutlastsAStepOfAllClocks` in lab/sim fail without it.
