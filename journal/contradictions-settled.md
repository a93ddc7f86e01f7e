# Fifteen places where the documents contradicted each other

A model that listed the promises of 17bc9f12 found these. Each was settled by reading the code. No promise was made weaker.

| Between | What holds | Changed |
|---|---|---|
| Receipts wait for five disks, and a receipt does not show that | An honest controller's waits. A liar can send one sooner, so clients confirm it. | The API's page |
| Liars cannot depose a leader, and each can force a change | They cannot by complaining, but can by asking to rejoin. That is part of the open bug `worst-delay-over-promise`. | The threat model names it. |
| The misses at 12,000 switches | The README's list | The page on performance points to it. |
| No leak, and the lists of leaks | The guarantee stands, and each leak is an open bug. | The guarantee says so. |
| The order of a dead process's writes | [Fixed](commands-that-stand.md) | The limit is gone. |
| Writes go on with any clocks, and a wrong time is refused | Both: every voter admits the parent's time. | The design |
| A dead agent's links keep their paths, and paths move away | They carry until they are moved. | The comment on `Agent.Echoed` |
| Reads go on in an upgrade, and only `status` may be used | The first holds from the last release. From the one before, [honest controllers were called liars](bugs/upgrade-calls-honest-liars.md). | The client, and the page |
| A line has its ports alone, and operators may use any | Their service displaces an application's line. | The page on lines |
| How long a read may pin a version | Until it ends. Only `Hold` has ten minutes. | The limits |
| Every read takes `--at TIME` | Those that take `--at` | The changelog |
| An agent stores only its key, and needs its `state` file | That file is the driver's. | The design, and the package's comment |
| The agent writes no flow in your bridges | It adds drops for a lost hand-over, and a filter's flows for fragments and lines. | The page on installing, and the package's comment |
| A commit waits for two syncs, or three | The number depends on the path, and the alert does not need it. | The alert |
| `no_room` | A field of `simulate` and a service's reason share the name. Scripts use both, so neither is renamed. | The page on failures tells them apart. |
