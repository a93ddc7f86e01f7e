# restarted-agent-tries-streams-late

**Found by** the model that fixed [ports-asked-by-failing-datagrams](ports-asked-by-failing-datagrams.md), in the simulator.

**How it shows.** An agent with no relay restarts behind 128 kbit/s, where large datagrams are lost on the way down. A link-down then takes 5.8 to 10.3 s. Of 400 seeds, 260 and 359 took over 10 s.

**Cause.** Each answer to an agent that lacks its number holds its record, of 1,496 bytes, so the agent hears nothing. It takes that for an outage, and waits 4 to 8 s (`unnumberedPause`) before it tries a stream, since it may be one of very many.

**It stayed open,** and neither of these was tried:

- A shorter pause. It would multiply the handshakes when a whole network starts during an outage, and needs a measurement at that size.
- A short answer beside the record, by which the agent could tell its line from an outage.

The second was weighed again, and not built. Proofs are made after the echo would leave, so in a network's boot an echo with no record would send many switches to streams.

Seed 8111 of `TestALinkDownIsSavedWheneverSomeWayWorks` also takes over 10 s, and was the only one of 300 fresh seeds to do so. It has a restart, no relay, no datagrams on the way up, and two homes that feign an overload. It was not traced.

**A lead from the same trace.** A controller that was reached by a stream went back to datagrams, though no full one had passed. By the code, a second probe before the first one's echo makes it `silent`, and its next answer makes it `answering`, even if that came by the stream.

**Test.** `TestARestartedAgentSoonTriesAStream` in lab/sim.

**Fixed.** The short answer is one that the agent asks for. If three retries have drawn nothing, it sends a home a full probe and a plain one, as a running agent does, and neither asks for its enrolment.
In an outage or a crowd both come back or neither does, so nobody goes to a stream for that. If only the plain one does, three times in a row, it tries a stream with no pause. The link-down then took 2.1 to 2.8 s, on 24 seeds.
Seed 8111 and the lead above were not looked at again.
