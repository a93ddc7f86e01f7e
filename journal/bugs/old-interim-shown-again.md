# A survivor goes back to its version from before a recovery

A model tester of the core found this by reading `rescue/interim.go`.

**How it showed.** c7 survives a recovery with no loss, and runs on. A later change removes a stolen reader's key and revokes a switch. c7 is then pardoned, as the manual says.
From its start until it has caught up, it answers from version 44, the last before the recovery, though it had shown 1799497149364042. The answers are tagged stale and show the switch as not revoked. The removed key is admitted, and gets the same answers.
It showed in 3 of 3 runs with the peers held for 2 s, and in 2 of 4 with no such fault, where the window is a few tenths of a second. All 6 controls passed, in which c7 had been restarted once since the recovery.

**Promise.** A controller never goes back behind a version that it has shown. The API admits only readers' keys. A start answers nothing until it has caught up or stalled.

**Class.** wrong, and hole.

**Cause.** The file `interim` is deleted only at a start whose head has a certificate, so a survivor that is not restarted keeps it for good. `Folder.Interim` takes any head with no certificate for the recovery's anchor.
But the anchor of every later epoch has none either, and a pardoned controller always stops at one. `showInterim` in `controller/open.go` then adds the old version to the ring, whose plan decides who may read.

The code has three more ways there, which were not run:

- Any start at a later anchor, as after a crash during a change of members.
- A damaged `snapshot`. The head is then the founding one, and `rewrite` leaves `interim` in place, so it is shown throughout the transfer.
- A second recovery from a later anchor. `keepInterim` takes the old file for that of an order with no block, so all stale reads get it until the first block.

The file should count only beside the anchor of the order that made it, or of orders that follow with no block between. It should be deleted at the first block.

**Fix.** The file counts only beside the anchor of an order, and only if orders with no block between began every epoch since its own. Any other start deletes it.

**Test.** `TestTheInterimVersionIsNotShownOnceABlockHasFollowed`, which plays all three ways, and `lab/cases/admitted/old-interim-shown-again`.
