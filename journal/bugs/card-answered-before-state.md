# card-answered-before-state

**Found by** CI, where `TestACardThatCannotBeRenewedSaysSo` failed once, under the race detector.

**How it showed.** A card of the console showed its route, and half a second later went blank until it was answered again. In the test that second answer was made to fail, so the card never said "out of date".

**Cause.** A card's question includes the cluster's name, so that another cluster's answers are dropped. If the first chart took longer than one poll, the page had a chart and no state. A card was then answered under no name,
and the first state made that the answer to another question. This was reasoned from the failure's one line; the failing run was not repeated.

**Fix** (a model). The cards ask nothing until the page has a state.

**Test.** `TestTheCardsAskNothingBeforeTheFirstState` makes that order of events, and failed before the fix.
