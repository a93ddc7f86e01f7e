# earlier-rival-halts-nobody

**Found by** the model that wrote [voiding-an-order](../voiding-an-order.md).

**How it showed.** By reading. A rival history that had parted before the epoch in which the newest order was drafted proved nothing, and the recovered cluster stayed fresh.

**Cause.** `Lineage.Judge` followed a witness's changes only from that epoch, so that retired keys would have no veto.

**Fix.** It now follows them from where the two part. A rival order that the present operators have signed, and that has a block, halts the cluster. Any other rival only raises `CairnVersionsLost`, since retired keys could forge it.
Controllers find that place by their rosters' hashes. A switch is asked for its changes from four rosters back, so one that parted earlier still shows nothing.

**Test.** `TestAnEarlierRivalVoidsAnOrderIfThePresentOperatorsBeganIt` and `TestAnEarlierRivalThatRetiredKeysCouldForgeIsOnlyALoss` in internal/signed/cert. It was not played on real processes.
