# A false mirror can pass on a true one's challenge

**Found by** the model that bound tokens to mirrors, as what that fix leaves.

**How it shows.** Whoever answers at the address that a client dials, and can reach a running mirror, hands that mirror's challenge to the client. The token that comes back opens that mirror for 15 minutes.

**Cause.** Plain HTTP has no defence against a man in the middle.

**Open.** [The options](../mirror-token.md) that were weighed either break tunnels and mapped ports, or need TLS in the mirror. A proxy with TLS closes it today.

**Test.** `TestAFalseMirrorCannotRelayATrueOnesChallenge` in `internal/mirror`.
