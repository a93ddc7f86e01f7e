# console-service-leaves-map

**Found by** a model that tried the console in a real browser.

**How it showed.** A click on a service opened its switch's card, and left the map where it was.

**Cause.** `main.js` wires that list to `Inspector.want`, and the other lists to `Inspector.visit`.

**Fix.** A click calls `Inspector.visit`, as in the other lists.

**Test.** `TestAClickOnAServiceMovesTheMap`.
