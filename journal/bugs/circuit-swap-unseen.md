# circuit-swap-unseen

**Found by** the tester of the plan and the operator's tools (a model).

**How it showed.** Two circuits were cross-connected with no loss of light. 23 minutes later a fresh route still passed the firewall by a port that led straight past it.

**Cause.** A working port adopted any nonce that echoed its own, so a stranger kept the link alive and no handshake began.

**Fix.** A new nonce puts the port's bond in doubt and starts a handshake. The doubt ends the bond when the old neighbour's keep-alives would have run out: 400 ms, or the rest of the 10 s that it asked for. See [bonds.md](../bonds.md).

**Test.** `TestCircuitsThatAreSwappedUnderLightAreSeen` and `TestRandomCabling` in internal/switches/reporter. Both fail if a new nonce is adopted as before.

**Cost.** One more offer for each link at a neighbour's restart.

**Wrong turns.** I first meant to end the bond as soon as a greeting showed another key. That would drop links when a key is rotated, so a wrong greeting merely fails to put the deadline off.
