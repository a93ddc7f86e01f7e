# pardon-not-shown

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** A pardoned controller voted again, but `accusations` gave its conviction as not pardoned.

**Cause.** The lookup compared nonces that only the first rules set. A pardon is now a new member of the same name.

**Fix.** A conviction is pardoned if the roster has its name under another number. The first fix also dropped "(since removed)" from the row, and two older tests caught that: the key that lied must still be told from its successor.

**Test.** `TestAConvictionIsPardonedOnceItsNameHasANewKey` in client.
