# order-ground-to-same-mark

**Superseded** by [epochs](../epochs.md), which replaced the mechanism and the tests that are named here, wholly or in part.

**Found by** a tester of the operator's tools (a model), as a lead. An engineer (a model) showed it on the real programs.

**How it showed.** One order was signed. A search of 12 s over the microseconds of `--loss-until` gave a second for that epoch, with other controllers and the same 23-bit mark. `recover sign --force`, which is the manual's step after an abandoned order, signed it.
Certificates of the one would then pass for the other's, as in [abandoned-order-borrows-certificate](abandoned-order-borrows-certificate.md). That last step was not played again.

**Cause.** The mark was sized against chance, but a drafter chooses what is hashed, and a lying survivor chooses its last counter.

**Fix.** `KEY.orders` notes the mark and the hash of each signed list of controllers that has one. A key signs no other list with the same epoch and mark, as an order or as a change of members, whatever `--force` says.

**Not taken.** A random number in each draft would stop a survivor but not the drafter, and two drafts from the same evidence would become rival orders.

**Left.** It needs one signer of both, who has kept the list. Orders have that, since they [need a majority](rival-orders-from-two-halves.md). A change of members under a lower threshold may not.

**Test.** `TestNoKeySignsTwoRostersWithOneMark`.
