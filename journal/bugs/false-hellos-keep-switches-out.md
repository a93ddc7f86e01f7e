# false-hellos-keep-switches-out

**Found by** a [trial of the speed work](../trial-of-the-speed-work.md) (a model), by arithmetic.

**How it shows.** A stranger who knows one switch's public key floods a controller with hellos. Switches that need new keys then get none by datagrams.

**Cause.** Hellos wait unverified in one line. The newest is checked first, and the oldest is dropped.

**Open.** No fix was tried. A switch with no keys now [turns to TLS](../mending-a-way.md), which was not measured under such a flood. Under load, a hello should have to prove its address, and addresses should take turns.

**Test.** `TestOneAddressCannotKeepAnothersHelloWaiting` in internal/net/datagram is expected to fail.
