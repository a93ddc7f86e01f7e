# revoked-neighbour-fills-stream

**Found by** a model tester, on real processes.

**How it showed.** A revoked switch's agent went on running. Its honest neighbour restarted, never settled, and signed report after report.

**Cause.** The agent kept a key without its revocation, so each handshake succeeded. The view passed over each link-up, and the agent began again after a fixed 100 ms.

**Fix.** A port whose handshake is answered by a revoked key says that it is down, and rests until the neighbour offers with a new key. After a link-up is passed over, the pause doubles up to 30 s, and from the second the neighbour's key is read again.

**Test.** `TestARevokedNeighbourIsShunnedUntilItHasANewKey` in internal/switches/reporter, and the case `agents/revoked-neighbour-fills-stream`.
