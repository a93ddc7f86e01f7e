# console-hides-expired-token

**Found by** a model that tried the console in a real browser.

**How it showed.** When its token ran out, the page said that it could not reach its mirror.

**Cause.** `repeat` in `main.js` throws the 401's text away.

**Fix.** The banner gives the mirror's own words for a 401. The mirror asks for no password in answer to a script's request, since the browser's prompt would hold the answer back until the request timed out.

**Test.** `TestBehindAProxyTheConsoleTakesAPasswordAndSaysWhenItRanOut`, which also has a proxy with TLS and a path of its own.
