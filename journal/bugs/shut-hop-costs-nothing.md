# A backup exceeded a max_cost after a quarantine

**Found by** a model, with seed 7014 of `TestLinesKeepAllPromisesAndOnePath`.

**How it showed.** A service with a `max_cost` of 91 went by links that cost 101, on one backup.

**Class.** packets that go where they must not.

**Cause.** A hop costs what its dearest member does. One that a quarantine had shut had no member, and so cost nothing. A backup elsewhere on the path was laid within what that seemed to leave, and the hop was then opened again.

**Fix.** A hop with no member costs what its links do.

**Test.** `TestAShutHopIsNotFree`.
