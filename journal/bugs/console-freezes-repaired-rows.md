# console-freezes-repaired-rows

**Found by** a model that tried the console in a real browser.

**How it showed.** With the pointer on the list of services, a row went on saying "down" after the repair.

**Cause.** While any service is unlisted, `showServices` claims that every old row still holds.

**Open.**

**Test.** `TestARepairedServiceIsStruckOutOfAListThatIsPointedAt`.
