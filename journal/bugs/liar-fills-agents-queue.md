# liar-fills-agents-queue

**Found by** the security review (a model), by reading.

**How it showed.** All of 100,000 messages or refusals from one controller waited for an agent's next turn. A message may have 12 KiB.

**Cause.** The limit on what is read of a controller was applied in the turn. A stream waits for that, and datagrams do not.

**Fix.** At most 2 MiB of each controller's may wait, which is as much as one turn reads.

**Test.** `TestAControllersFloodWaitsForATurnInBoundedRoom` in agent fails on the code before.

**Cost.** Two atomic additions for each message. It was not timed.
