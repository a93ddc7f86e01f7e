# no-read-at-recovered-version

**Superseded** by [epochs](../epochs.md), which replaced the mechanism and the tests that are named here, wholly or in part.

**Found by** the model that mended [no-stale-read-after-member-change](no-stale-read-after-member-change.md), as the case that its fix left out.

**How it showed.** After a recovery, and until a quorum of the new controllers had committed a block, every read failed. A stale answer is promised.

**Cause.** The recovered version has no certificate, so it was shown to nobody.

**Fix.** The operators have signed its number, time and root, which is its whole header. So a certificate with no votes now proves it to whoever has the order (`Lineage.IsOrdered`), and a controller
shows it to readers. It is kept from switches and followers, which wait for the first block as before.

**Not taken.** Publishing it as an ordinary commit would have satisfied the simulator's demand that a recovered cluster commits, with no block at all. Serving the version before it needs a view that `apply` does not keep.

**Cost.** A client of an older release that asks for a proof in that time still gets no answer, and now takes the controller for a liar, so that it asks that one last for a minute.

**A lead that was no bug any more.** A kept controller's ring was suspected of serving a lost branch for 5 s. `Ring.At` and the API already refuse a version that is given up, and the recovered version now removes those from the ring.

**Test.** `TestTheLargestSiteIsLostForGoodUnderWrites` reads with four of the seven started.
