# link-down-forgotten

**Found by** the tester of the plan and the operator's tools (a model).

**How it showed.** While a switch was out of touch, its neighbour died and the cable went to a spare. The link-down was never sent, and routes used the dead link.

**Cause.** A port had one slot for its unsigned statement, and starting an offer emptied it.

**Fix.** Unsigned statements are kept apart from the handshake. A down is dropped only when an up with the same far end has been agreed. The down of another link stays, since the new up may never reach the view.

**Test.** `TestALinkDownOutlastsAnOfferThatNobodyAnswers` in internal/switches/reporter, which fails if an offer empties the queue.

**Cost.** A link that flaps while its switch waits to sign can now give a down where the two changes used to merge.
