# lost-homes-found-slowly

**Found by** a reviewer (a model), by reading.

**How it shows.** A switch was away while all three of its homes were replaced. It tried one other controller every 5 s, so it could take 20 s to find the only one that it still knew. Its reports waited meanwhile.

**Cause.** Each try is a TLS handshake, and a whole network that tried at once would swamp a cluster that is starting. So [scouts](dial-caught-by-power-cut.md) are rationed, one at a time.

**Fix.** There are [no scouts](../one-timer.md). A switch that has heard from nobody after two waits, which is half a second, tries every controller at once.

**Test.** `TestASwitchWhoseHomesAreGoneFindsAControllerWithinASecond` in internal/switches/reporter. It now leaves each of the seven as the only one in reach, and times a change until it is saved.
