# gate-kept-while-agent-stopped

**Superseded** by [tokens](../link-tokens.md): gates have no leases now.

**Found by** the reader of the documents (a model), since docs/ovs.md stated it.

**How it showed.** A port that was unwired, or whose number was reused, kept its gate until the agent returned.

**Cause.** Gates were permanent flows, and only the agent removed them.

**Fix.** Gates work only through a lease, a flow with a hard timeout of 15 s that the agent writes again every 3 s. At first each gate had the timeout itself.

**Test.** `TestGatesLapseUnderAStoppedAgent` in lab/ovs, which fails without the timeout.

**Cost.** One small bundle every 3 s. The gate is still wrong for up to 15 s: a restart of up to 10 s must lose no packet, and a bridge cannot know that its agent will not be back. An agent that crashed and restarted every few seconds renewed an inherited gate each time: see crash-loop-renews-gate.md.

**Wrong turns.** I thought of tables that evict, and took that for too rare to mend. A tester found it within minutes: see gates-evicted.md.
