# A false mirror can pass on a true one's challenge

**Found by** the model that bound tokens to mirrors, as what that fix leaves.

**How it shows.** Whoever answers at the address that a client dials, and can reach a running mirror, hands that mirror's challenge to the client. The token that comes back opens that mirror for 15 minutes.

**Cause.** Plain HTTP has no defence against a man in the middle.

**Fix** (another model). At `HOST:PORT`, which is the default, the client proves its key by mutual TLS, and signs no token. That proof is bound to the connection, so it cannot be passed on. The client need not know the mirror's key.
The mirror tells TLS from plain HTTP by a connection's first byte, so browsers and `curl` keep their port. The client never falls back, or a false mirror would make it.

**Cost.** A handshake for each connection. An HTTP proxy must now be named by its URL.

**What no design prevents.** A caller that asks for `http://` sends plain bytes, and whoever carries them can read. That is in the threat model.

**Tests.** `TestAFalseMirrorCannotRelayATrueOnesChallenge` and `TestAKeyThatIsProvedByTLSReadsOnlyWhileThePlanListsIt` in `internal/mirror`.
