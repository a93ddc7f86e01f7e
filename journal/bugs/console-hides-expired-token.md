# console-hides-expired-token

**Found by** a model that tried the console in a real browser.

**How it showed.** When its token ran out, the page said that it could not reach its mirror.

**Cause.** `repeat` in `main.js` throws the 401's text away.

**Open.**

**Test.** `TestTheConsoleSaysThatItsTokenRanOut`.
