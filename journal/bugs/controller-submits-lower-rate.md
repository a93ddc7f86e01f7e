# controller-submits-lower-rate

**Found by** a tester (a model), by reading.

**How it showed.** One controller, with no reader, could commit a signed change that cut the promised rate to 1, or that made an on-call key a mere reader's. The manual says that it can only add readers, or raise the promised latency.

**Cause.** `onlyLetsReadersIn` looked at the promise's latency alone, and at each key's new role but not its old one. Its test used a rate of 1 by chance, and so held the bug in place.

**Fix.** The rate and every listed key's role must stay as they are. It is a rule of admission, so stored blocks replay as before.

**Test.** `TestAControllerHandsInOnlyWhatLetsReadersIn`.
