# saved-write-called-not-granted

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** An application's reader's key was removed while its writes waited for the rate. They failed with `ErrNotGranted`, which means that nothing changed, and then committed.

**Cause.** Five denials were taken for a revocation. They may be of the reader, or come from three laggards and two liars just after a new grant. `provision.py` took three.

**Fix.** Denials end nothing. Now that [one loop owns the numbers](../one-loop-for-numbers.md), a write that was sent ends with `ErrNotGranted` only if a saved version shows its key withdrawn and its number free. Any other end without a receipt is `ErrUnconfirmed`, and the example says the same.
`service put` made a like mistake: it told only the first error of up to eight writes in flight, so a refusal hid parts of unknown fate. It now counts those.

**Test.** `TestDenialsProveNothingOfAWriteThatWasSent` in client, and `TestARefusalDoesNotHideThePartsOfUnknownFate` in internal/cli/provision.

**Cost.** A writer whose reader's key is removed hears of its writes in flight only after 30 s.
