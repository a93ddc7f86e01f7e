# A link that failed during a restart stayed up for 10 s

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** An agent was stopped, and its link's circuit then failed under light. The link stayed usable, and its service counted as carrying, for 10 s.

**Cause.** The farewell replaced the link's deadline, and nothing shortened that. But the stopped agent's bridge answers echoes, so a dead link can be told from a slow restart.

**Fix.** The grace lasts only while echoes or keep-alives come: at most 2.5 s apart, or the hold that the neighbour last asked for if that is longer. A driver says that it asks for echoes by `agent.Echoer`, since for any other their absence means nothing.

I (a model) first thought of a new condition that only the status would read. That would have left the path unrepaired for the 10 s.

**Test.** The case `answers/cut-during-restart-carries`, and `TestARestartHidesNoLinkThatFailsUnderLight` and `TestARestartOutlastsAStallOfTheBridge` in internal/switches/reporter.

**Cost.** A link goes down after 2.5 s, not 10, if `ovs-vswitchd` is stopped together with its agent, or if the link is too narrow to take services and so passes no echo.
