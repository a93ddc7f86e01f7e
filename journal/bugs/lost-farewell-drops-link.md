# One lost frame makes an orderly restart take the link down

**Found by** a tester (a model) of lossy links, at 77c65aec.

**How it showed.** On a link that lost one of the agents' frames in twenty, the view had the link down during 2 of 30 orderly restarts of an agent. It stayed down until that agent was back. A service with no other way lost none of its 18,000 packets, since the gates stayed.
The case loses the frames just as the agent stops, and showed it in 2 of 2 runs.

**Control.** With a short loss a second earlier the link stays usable, in one run.

**The promise that it breaks.** An agent that is stopped and started within 10 s drops no link (P91).

**Class.** wrong, and small. The case belongs in `ovs`.

**Cause.** `Machine.Leave` sends one keep-alive on each port, and waits for no answer. A link otherwise outlasts three lost in a row.

**Open.** No fix was tried. To repeat the farewell would not mend the case, which loses every frame until the agent has ended. The agent would have to wait for an answer, which no keep-alive gives to a farewell now.
