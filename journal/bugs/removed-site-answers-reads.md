# removed-site-answers-reads

**Found by** the tester of the operator's tools (a model).

**How it showed.** Three controllers that a recovery had removed came back beside a desk with the old trust file. They answered about two first reads
in three, though the fresh survivors were 24 ms away.

**Cause.** Once three controllers said that they were stale, a poll gave the rest 20 ms and twice the time so far. A first connection takes three
round trips.

**Fix.** A stale poll waits for each controller until that one has been silent for a second, or for three while only two have answered
(client/reach.go). Silence carries over from poll to poll, so a lasting cut is waited for once.

**Test.** `TestAFirstReadWaitsForFarControllersThoughTheNearestAreStale` and `TestASiteThatIsCutOffReadsQuicklyAndNoticesSlowControllersReturn` in
client.

**Cost.** With controllers that hang, a client's first stale read takes a second where it took 20 ms, and so does every run of `cairnctl`. A test
demanded 50 ms of that first read, which is this very bug. It now allows it a second, and demands 50 ms of the later ones. A client that reaches only
two no longer waits 3 s in every poll.

**What did not work.** A longer fixed grace only moves the distance at which the bug shows. My first version forgot a silence a second after the last
poll *began*, so one reader in a loop would have paid the whole wait every time. Its test passed only because the fake clock made the gap exactly a
second. Carrying silence over also let a slow controller pass for dead for good, as its questions were cancelled before it could answer. So one
question to each is now given the whole timeout.
