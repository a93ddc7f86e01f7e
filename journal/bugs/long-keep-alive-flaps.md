# long-keep-alive-flaps

**Found by** the reviewer of the code (a model).

**How it showed.** With 15,000 ms at one end, a working link went down and up for ever.

**Cause.** A neighbour waits at most 10 s, whatever it is asked, and the setting had no limit.

**Fix.** `agent.New` refuses more than 2.5 s, a quarter of that wait.

**Test.** `TestKeepAlivesThatCannotWorkAreRefused` in agent.

**Cost.** An agent with a longer setting no longer starts, and says why.
