# nat-new-address-mutes-site

**Found by** a model tester, on real processes.

**How it showed.** A site's line came back with a new outside address, and its NAT left the flows in use on the old one. 100 s later a fresh route still crossed a cut link.

**Cause.** An agent had one UDP socket for life, and its retries kept the dead flows alive.

**Fix.** After 1 s with no echo, a probe also goes from a new socket, and the link moves there if that is answered. See [mending a way](../mending-a-way.md).

**Test.** `TestALinkMovesToTheSocketAndAddressThatAreAnsweredWithNoHandshake` in internal/net/datagram, `silence_test.go` in agent, and the case `use/nat-new-address-mutes-site`.
