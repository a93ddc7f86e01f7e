# console-fresh-while-loading

**Found by** the tester of the console (a model), in a browser.

**How it showed.** A mirror that was paused while the page fetched a new chart left the page saying "fresh" for 60 s.

**Cause.** One loop did everything in turn: the chart, with a minute's patience, the state, and the cards. While it waited for any of them, nothing
could take back "fresh". The cards' calls could put off the banner in the same way, by up to 6 s.

**Fix.** Every poll asks for the state first, and ends by showing either that or the grey page. A chart loads beside the polls, and if it has not come
within one poll's interval the banner says that the wiring is being loaded. The cards have a loop of their own.

**Test.** `TestTheConsoleIsNotFreshWhileItWaitsForAChart` holds the chart back, with its timeout taken away, and then hangs the mirror.

**Cost, and what was tried.** A change of wiring whose chart takes over half a second now shows the banner for a moment, and "unsteady" after it.
Merely not awaiting the cards would have been wrong: each refresh drops the answer of the one before, so a mirror slower than the polls would never
have filled a card.
