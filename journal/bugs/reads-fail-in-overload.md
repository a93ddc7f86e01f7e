# reads-fail-in-overload

**Found by** the engineer of overloads (a model); see [overload.md](../overload.md#reads-that-fail-in-a-long-overload). It is two bugs.

**Fixed: a burst became bulk work.** The client gathered up to 256 single questions in a request, and over 64 get 4% of a core while a controller is pressed. Only a batch that waited for a slot was held to 64.
Now every gathered batch is, and the special case is gone. `TestABurstOfReadsDoesNotBecomeBulkWork` in client asks 500 at once, and saw a request of 244 without the fix.

**Cost.** A client with hundreds of callers at once sends up to four times as many requests, and they take the small reads' share of 0.7 of a core. I did not measure what that costs commits, or routes a second.

**Open: reads collapse in a long overload.** At nine times the promised rate a controller keeps about a second of versions, and a question can wait for longer. The controllers that must confirm an answer have then dropped its version.
`TestAReadSurvivesALongOverload` in client is expected to fail: each question waits 1.5 s, versions last 0.8 s, and a read fails at its 5 s. With the same wait and versions kept, it succeeds.

**Why it is not fixed.** Keeping versions for an attempt's 3 s triples the ring's memory just when the controller has least to spare. Holding one version for all readers during an overload would avoid that, but makes routes
older when links are failing, and liars must not be able to bring it about. Neither was built, for lack of time to measure them at that load.
