# silent-cut-not-relayed

**Found by** a reviewer (a model), on real controllers and agents.

**How it showed.** Two switches lost the management network, and the link between them was cut. A linearizable route crossed it for 88 s, with no mark. `trace` and `audit` trusted both switches' flows for as long.

**Cause.** A report could leave a switch only by its own connection, though its neighbours heard it every 100 ms.

**Fix.** Neighbours carry its signed polls: see [relaying.md](../relaying.md). `trace` and `audit` also name a switch as soon as it owes a report: 5 s after a missed heartbeat, or 1 s after a neighbour has reported their link down.

**Tests.** `TestCutAmongSwitchesThatReachNoControllerIsSaved` in internal/switches/reporter, with rows of 2 and 40; `TestASwitchIsUnheardOnceItOwesAReport` in internal/cli/read.

**What is left.** Switches with no working link to one that is heard. The roll call still covers those.
