# wrapped-dial-loses-probes

**Found by** a reviewer (a model), by reading.

**How it shows.** A program gives the agent a `Config.Dial` that wraps its sockets. The agent then [notices a dead connection](../dead-connections.md) late, and says nothing of that. With Go's default dialer the kernel first probes after 15 s, in place of 1 s while an answer is awaited.

**Cause.** The watchdog sets its probes, and reads retransmissions, through the socket's descriptor. It finds that only through a method `Inner() net.Conn` on each wrapper, which the API does not mention. Without it, an unanswered question ends the connection only after 20 s.

**Fix.** The protocol has [probes of its own](../one-timer.md), which need no descriptor. The agent gives up a stream that leaves one unanswered for 2 s, and no longer uses the watchdog.
The price is a new handshake after a controller has been paused for that long. Clients and controllers keep the watchdog, and time their own answers.

**Test.** `TestADeadConnectionIsGivenUpWhateverWrapsIt` in agent.
