# reads-fail-while-starting

**Found by** a model, as a tester who wrote none of the code, on the real programs, at 17bc9f12. **Area:** clients.

**How it showed.** After a crash of all, three controllers were started. For about a second every read failed: they "hold no certified version yet".

**Cause.** A controller that starts shows nothing until it is fresh or has stopped catching up, as its disk may be an old copy. The client gave up after 60 ms, and a plain call at once.

**Fix.** The client asks again for up to 10 s while a controller says so, and a plain call waits there for up to 5 s. To show the version sooner was rejected: it would give an old disk's answer where a newer one is a moment away.

**Test.** `TestAReadWaitsForControllersThatHaveJustStarted` in client, `TestAPlainReadWaitsForTheFirstVersionOfAControllerThatHasStarted` in internal/query/api, and the case.

**Cost.** Where the controllers in reach really have nothing, a read takes 10 s to fail.
