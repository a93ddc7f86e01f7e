# Two lists of constraints with one class share their backups

**Found by** a model, from reading. The test finds such a pair of lists in under a second.

**Class.** leak: packets cross what they must avoid.

**Cause.** A class has 32 bits. The high ones name the owner, so no application can have another's. The rest are a hash, so two of one owner's can be equal. A new path then took the other's backup until the view showed both. So did one that met a backup from before a change of the ducts.

**Fix.** The ingress turns to a chain only once the view has no backup on its way that it may not take. A backup that is decided and not yet reported at that moment is still open for one commit, and only within one owner's services.

**Rejected.** Numbering the classes in the view would be exact for lists of what to avoid. But a path with a cost or a partner needs a class of its own, and 32 bits cannot hold a service's number and a serial.

**Open.** `TestAPathTakesNoLateBackupThatWasDecidedForAnotherOfItsClass` shows what is left, and is expected to fail. It takes a pair of lists that was searched for, or a chance of about 1 in 2^27 for each pair, or 2^19 from the sixteenth application on. Two paths with a `max_cost` have [three bits fewer](../one-backup-a-leg.md).
No rule of the deriver can close it. A switch tells backups apart by the class alone, and a decision may be taken at any later time, so the version at which the second service starts is the same whether or not one is on its way. A fix needs classes that never collide, and so a wider header, or a word from every switch of a path before its turn. Neither was built.

**Tests.** `TestAPathTakesNoBackupThatWasLaidForAnotherOfItsClass` and `TestNoTwoOwnersShareAClass` in internal/controller/paths.
