# dead-address-of-name

**Found by** a model tester, on real processes.

**How it showed.** Each controller's name had an IPv6 and an IPv4 address, and the family in use stopped passing. For 60 s nothing was saved.

**Cause.** A link kept the first address that had answered, for as long as the name still had it.

**Fix.** After 1 s with no echo, a probe goes to every address of the name, as it was last resolved. See [mending a way](../mending-a-way.md).

**Test.** `TestALinkMovesToTheSocketAndAddressThatAreAnsweredWithNoHandshake` in internal/net/datagram, `silence_test.go` in agent, and the case `agents/dead-address-of-name`.
