# A second recovery shows the view from before the first

A model tester of the core found this by reading `rescue/interim.go`. It shares its cause with `old-interim-shown-again`, but reaches plain reads, and lasts until the first block.

**How it showed.** Four controllers survive a recovery with no loss. A later change removes a stolen reader's key and revokes a switch. A change of members then leaves no quorum, and a second order with no loss is applied.
All four survivors now answer from version 27, the last before the first recovery. The answer is tagged stale and has the switch as not revoked, and the removed key reads it too.
It showed in 4 of 4 runs. Both controls passed, in which the quorum is lost with no change of members.

**Promise.** Without a quorum, reads return the last certified version. A controller never goes back behind a version that it has shown. The API admits only readers' keys.

**Class.** wrong, and hole.

**Cause.** Nothing deletes the file `interim` while a survivor runs. When the second order is entered, the head is a later epoch's anchor, with no certificate.
`keepInterim` takes that for an earlier order with no block, whose "file serves", and `Folder.Interim` then returns the old file.

**Fix.** Those of [old-interim-shown-again](old-interim-shown-again.md) and [no-interim-after-member-change](no-interim-after-member-change.md).

**Test.** Their tests, and `lab/cases/admitted/old-interim-after-second-recovery`.
