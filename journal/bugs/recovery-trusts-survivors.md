# recovery-trusts-survivors

For what this did not cover, see [old-copy-survivor](old-copy-survivor.md).

**Found by** the reviewer of the agreement core (a model), by reading. The reviewer showed the anchor's time in unit tests. None of it was shown on the programs.

| Fault | Fix | Test |
|---|---|---|
| No root covers time, so a survivor's file, or an empty rival block, set the time of an anchor's view | `Head.Enter` gives the view the anchor's time | `TestNoFileSetsTheTimeOfAnAnchor`, `TestAnAnchorHasItsOwnTimeWhateverBlockLedToIt` |
| An old copy of a folder counted as a survivor | It does not if the view names another incarnation, or a certificate holds a vote past its counter | `TestAnOldCopyOfAFolderIsNoSurvivor` |
| After a loss the kept lock might be on an abandoned branch, whose rivals still verified | The order keeps the locked content, but numbers on from the last version known to be final | `TestNoRivalOfALockedBlockVerifiesAfterALoss` |
| Found while fixing that: each missed change of members added one to the kept version, so a lost version still verified | The number stays | `TestAMissedChangeOfMembersKeepsNoLostVersionAlive` |
| A prepare vote outlived its incarnation | `Fold` drops it | `TestANewIncarnationRemembersNoVoteOfTheOld` |

**The abandoned branch** took three tries on paper. Keeping only final versions would throw away a block that the lost controllers may have certified. Naming the kept term in the order is exact, but archives and clients
judge by version alone, and deployed ones would not know the field. Numbering back needs neither.

**Cost.** After a loss, the certificates of the few blocks above the last final one no longer verify, though their content is kept. A kept controller fetches that anchor, as it cannot work it out.

**Tests that changed.** Several fixtures gave a survivor a certificate with votes that the voters' folders lacked, which is just what an old copy looks like. They now store those votes.

**Not covered.** An old copy that no other file exposes still counts. So does a rival certified after a seal was lifted, if the operators force `apply` past its refusal.
