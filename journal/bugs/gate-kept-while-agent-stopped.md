# gate-kept-while-agent-stopped

**Found by** the reader of the documents (a model), since docs/ovs.md stated it.

**How it showed.** A port that was unwired, or whose number was reused, kept its gate until the agent returned.

**Cause.** Gates were permanent flows, and only the agent removed them.

**Fix.** A gate has a hard timeout of 15 s, and the agent writes it again every 3 s, in a bundle of its own that needs no room in a full table.

**Test.** `TestGatesLapseUnderAStoppedAgent` in lab/ovs, which fails without the timeout.

**Cost.** One small bundle every 3 s. The gate is still wrong for up to 15 s: a restart of up to 10 s must lose no packet, and a bridge cannot know that its agent will not be back. An agent that crashes and restarts every few seconds renews an inherited gate each time.

**Wrong turns.** I thought of tables that evict, and took that for too rare to mend. A tester found it within minutes: see gates-evicted.md.
