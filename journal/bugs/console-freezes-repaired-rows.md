# console-freezes-repaired-rows

**Found by** a model that tried the console in a real browser.

**How it showed.** With the pointer on the list of services, a row went on saying "down" after the repair.

**Cause.** While any service is unlisted, `showServices` claims that every old row still holds.

**Fix.** The list has the worst services in order. So a row that it lacks is struck out, unless it would come after the last one listed. The key no longer holds the switch, and "and N more" is no longer a row, so it cannot stay in the middle.

**Test.** `TestARepairedServiceIsStruckOutOfAListThatIsPointedAt`.
