# given-up-write-reorders-later-ones

**Found by** a tester (a model), in the [black-box trial](../black-box-trial.md), before any release had it.

**How it showed.** After a recovery, an application with one holder had an empty write among its numbers, which only a rival should cause. So it had raced with itself. On the fake clock the same race did harm:
after a write had ended with `ErrUnconfirmed`, a put and then a removal of one service were applied the other way round. Both got receipts, and the service stayed.

**Cause.** When the client gave a write up, it gave that number to the next write. If the old write was saved after all, the new one was signed again with a later number, behind those that had begun after it.

**Fix.** No number is used for two writes with operations. The next number never falls, and those that were given up are filled with empty writes.

**Test.** `TestAWriteThatWasGivenUpPutsNoLaterOnesOutOfOrder` in client. `TestAnErrorSaysWhetherAWriteMayBeSaved` now wants the number after the lost one, which is saved only if that is filled.
