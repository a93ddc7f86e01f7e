# false-hellos-keep-switches-out

**Found by** a [trial of the speed work](../trial-of-the-speed-work.md) (a model), by arithmetic.

**How it shows.** A stranger who knows one switch's public key floods a controller with hellos. Switches that need new keys then get none by datagrams.

**Cause.** Hellos wait unverified in one line. The newest is checked first, and the oldest is dropped.

**Fix.** A hello joins one of 17 lines, by how many wait from its host (for IPv6, its /64) or in its switch's name. The first line is served first, and the last is dropped from. A proof of address would have needed a new message, which older agents do not know.

**Left.** A flood that forges both addresses and many switches' names still delays new keys. Switches behind one NAT count as one host, which matters only while hellos queue.

**Test.** `TestOneAddressCannotKeepAnothersHelloWaiting` in internal/net/datagram plays four floods into the lines. None was played on real sockets.
