# wrapped-dial-loses-probes

**Open. Found by** a reviewer (a model), by reading.

**How it shows.** A program gives the agent a `Config.Dial` that wraps its sockets. The agent then [notices a dead connection](../dead-connections.md) late, and says nothing of that. With Go's default dialer the kernel first probes after 15 s, in place of 1 s while an answer is awaited.

**Cause.** The watchdog sets its probes, and reads retransmissions, through the socket's descriptor. It finds that only through a method `Inner() net.Conn` on each wrapper, which the API does not mention. Without it, an unanswered question ends the connection only after 20 s.

**What would fix it.** Probes of the protocol's own, which need no descriptor. To refuse such a connection would break programs that dial through a tunnel.

**Test.** `TestAWrappedConnectionIsProbedAsSoonAsABareOne` in internal/net/transport.
