# stolen-key-takes-anothers-path

**Found by** the security review (a model), by reading.

**How it showed.** With a stolen switch key, somebody who could see and forge another switch's packets for a moment kept that switch unheard by a controller until its next handshake, up to 18 hours later.

**Cause.** A controller named a path by its association and address, and a client chooses its association. The first key to use the name kept it. The true switch's datagrams then did not open, and drew no refusal.

**Fix.** The name has the cookie's whole nonce, of which the controller chooses 16 bytes.

**Test.** `TestAnotherKeyCannotTakeAClientsPlace` in internal/net/datagram fails on the code before.

**Cost.** A switch that comes back to an earlier address takes one round trip, as for any other.
