# revoked-write-waits-for-silent-controller

**Found by** a tester (a model), in the [trial of routes and rounds](../rounds-trial.md), before any release had it.

**How it showed.** With two controllers paused, a `service put` whose key was revoked midway ended 16 s after the revocation. On the fake clock one silent controller made it 31 s. The answers were right.

**Cause.** The client counted refusals only once every controller had answered or timed out.

**Fix.** At five refusals of seven it reads the grant, and stops waiting if that proves the key withdrawn before the write's number. The put now ends 0.6 s after the revocation.
Stopping at five alone would be wrong: two may lie and three lag behind a new grant, while another saves the write.

**Test.** `TestARevocationAmidASharedCallTellsEachWriteItsFateSoon` in client.
