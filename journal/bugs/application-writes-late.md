# application-writes-late

It is open. The project's own notes admitted it, and a model wrote this page.

**How it showed.** In [the outside checker's runs](../black-box-trial.md), two holders of one key had a p99 of 659 ms. A sole writer had 643 ms under lies, in seed 64.

**Cause.** A holder that loses its number learns that a commit later, and then leaps by a random distance, which may take many tries. The sole writer's delay is not traced: that needs idle cores, and there were none.

**A fix to try.** Give each holder its own run of numbers.

**Test.** `TestASecondHolderOfAKeyIsSavedWithinThePromise` in client, for the two holders.
