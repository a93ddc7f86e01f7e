# slow-stream-counts-as-idle

**Found by** the tester of the transport (a model), by reading, and shown on the fake clock.

**How it showed.** A page of a survey, 128 KiB, came at 512 kbit/s. The agent closed the stream as idle after 1 s. Each later try would end the same way, and so would a large decision.

**Cause.** Only a whole frame counted as use.

**Fix.** Any bytes do. TLS hands them over in records of up to 16 KiB, so a line needs about 130 kbit/s.

**Test.** `TestAStreamIsNotIdleWhileALargeMessageIsOnItsWay` in agent.
