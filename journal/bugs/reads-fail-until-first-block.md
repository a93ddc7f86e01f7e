# reads-fail-until-first-block

**Found by** a tester (a model), on real controllers. The manual had admitted it.

**How it showed.** Three survivors gave stale answers. After `recover apply` every read failed, until enough new controllers ran to certify a block.

**Cause.** The order's anchor replaced the last certified head. It has no certificate, and readers follow no order without one.

**Fix.** A survivor keeps its last certified version in a file of its own, and shows that, tagged stale, while its head has no certificate. Readers need nothing new.
Showing the anchor was [tried before](no-read-at-recovered-version.md), and would have readers follow an order that may prove void.

**Cost.** One more copy of the view is written at `apply`, read at the start, and kept until a later start.

**After a loss.** Only a survivor shows its version, as it did a moment before `apply`, and only if the order revokes no key. Otherwise reads still wait for the first block. `TestAfterALossOnlyASurvivorShowsItsVersionMeanwhile` checks the folders.
The first try showed any folder's version, and `TestEveryDiskIsLostAndABackupRemains` caught a client that had read version 213 being given a backup's version 6.

**Test.** "a read is stale meanwhile" in lab/runbook, and the case of this name.
