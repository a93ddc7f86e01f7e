# folded-change-has-no-history

**Found by** the developer who fixed [history-gap-at-recovery](history-gap-at-recovery.md) (a model), by reading.

**How it showed.** A recovery kept a change of the plan from a block that was only locked. A mirror that missed the block never learnt who had signed the change.

**Cause.** A change was set apart only once its block had a certificate, and such a block never gets one.

**Fix.** When a keeper learns of an order, it sets apart the changes in the blocks that lead to the one which the order names, with that as their proof. Peers [copy them](plan-history-lost-with-disks.md) like any others.
An archive that cannot rebuild the recovery's version fetches them, and lists them under that version. It still calls the version not searched, since nothing shows that it has all of them.

**Test.** `TestAChangeThatWasOnlyLockedIsKeptApartOnceAnOrderNamesIt` in internal/controller/keeper, and `TestFoldedChangesOutliveTheirBlocks` in internal/mirror. It was not played on real programs.
