# lost-homes-found-slowly

**Open. Found by** a reviewer (a model), by reading.

**How it shows.** A switch was away while all three of its homes were replaced. It tries one other controller every 5 s, so it can take 20 s to find the only one that it still knows. Its reports wait meanwhile.

**Cause.** Each try is a TLS handshake, and a whole network that tried at once would swamp a cluster that is starting. So [scouts](dial-caught-by-power-cut.md) are rationed, one at a time.

**What would fix it.** The same as for [promise-4-missed](promise-4-missed.md): with no handshake, asking all seven is cheap.

**Test.** `TestASwitchWhoseHomesAreGoneFindsAControllerWithinASecond` in internal/switches/reporter.
