# console-small-errors

**Found by** the tester of the console (a model), in a browser. For the last five rows the report named only the situation, so what was wrong there is my reading of the code.

| What was wrong | Cause and fix | Test |
|---|---|---|
| The route card and its boxes named different pairs. | The card followed the address, and the boxes kept what was typed. The card now answers only while the two agree, and "Route from here" takes both boxes. | `TestTheRouteCardAnswersOnlyThePairInItsBoxes` |
| A list that was pointed at stopped at 1,000 rows. | The cap fell on the new rows. It now falls on those that keep their places. | `TestAListThatIsPointedAtGoesOnShowingNewRows` |
| Latency was wrong at its window's ends. | A point covers 5 s and was shown for 5 s more; the first sample claimed that nothing had committed; and a time past the last bucket was given as that bucket's bound. The panel shows only the newest sample's point, says how long its window is, and says "over". | `TestTheLatencyPanelShowsOnlyItsPresentWindow` |
| A route to itself was "Cost 0, 0 hops". | It says that no link is crossed. | `TestTheConsolesWordsForOddCases` |
| A link that was drained and down was only "down". | A link has one status, the first that applies. The state now says which down links are drained. Changing the API's `why` was considered, but that would have changed every watch and export. | the same |
| A switch was dead on the map and not on its card. | The card counted unplanned links. It now has the map's rule, and the reason for no route says "dead", also of a drained switch. | the same |
| A mirror with no version showed zeros, and "Waiting for the mirror". | Its counts are dashes, and the cards say that there is no version. | `TestTheConsoleOfAMirrorWithNoVersion` |

**Cost.** A switch's card says "drained, down" only for the first 1,000 such links in the network, and "down" for the rest.

**Second test** (another model, in Chromium, on a real cluster). The card never named another pair than its boxes, with route calls held back, typing, "Route from here" and the back button. A list that was pointed at grew to 433 rows and
struck out the 30 that came up; 1,000 were not reached. The words for a route to itself, a dead switch, a mirror with no version and a window with no commit were right. A link both drained and down, and a latency past the last bucket, were not tried.
Two small things remain. The line "and N more" keeps its place in the middle of such a list. If the call that explains "no route" hangs, the old route stays for its 3 s.

**Later.** The old route now goes before the reason is asked for. Each card is also marked out of date 1.5 s after its last answer, since a hang of any call held both up. `TestNoCallThatHangsKeepsAnOldRouteOnItsCard` shows both.
