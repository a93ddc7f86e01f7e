# console-cards-keep-old-answers

**Found by** the tester of the console (a model), in a browser.

**How it showed.** When a route or switch call failed, or another cluster took the address, the card kept its answer under "fresh".

**Cause.** A card was emptied only when the names that it was asked about changed. A failed call was ignored, and a name that the new chart lacked
made no call at all. The route on the map, and the rows of a list that was pointed at, also kept the ids of the old chart.

**Fix.** A card's question is the cluster, the chart and the names. It shows an answer only to its present question. One that it could not renew turns
grey under "Out of date", and its route leaves the map. A new chart clears all that goes by ids.

**Test.** `TestACardThatCannotBeRenewedSaysSo` fails and then hangs the calls. `TestTheCardsDropTheAnswersOfAnotherCluster` swaps the mirror behind a
proxy.

**Cost, and what was tried.** The cards are blank for a moment after a change of wiring.
