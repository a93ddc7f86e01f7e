# What the fixes after 13b75d06 cost

The two commits were timed in turn on one 32-core machine that ran nothing else, three runs each, with `figures --gen '--seed 211' ./cairn-lab storm+crashes long-outage`.
4378092b has the first fixes of orders, epochs, "saved", switches and bridges, and not those that followed their trials. No update was lost.

| | 13b75d06 | 4378092b |
|---|---|---|
| `storm+crashes`: p99, ms | 171, 160, 212 | 188, 206, 168 |
| Its worst 5 s | 181, 164, 216 | 192, 216, 175 |
| A controller's cores | 1.76, 1.75, 1.79 | 1.86, 1.77, 1.74 |
| A controller's MiB | 512, 507, 513 | 555, 522, 529 |
| `long-outage`: p99 with the 10 s of outage, ms | 10,288, 10,235, 10,257 | 10,323, 10,273, 10,260 |
| Its backlog, s | not printed | 1.88, 1.90, 1.77 |

The p99s with crashes overlap, and memory is a little higher. `long-outage` now breaks promise 4 by the drill's own verdict, with a p99 of 1,286 to 1,467 ms from the quorum's return.

A second series, of 6bb447e3 with writes, crashes and lies, gave no comparison. I (a model) had allowed each run 220 s, and five of the six were cut off, two of them the release's.
So the storm with no faults, the lies, a write's extra round trip and the bridges' extra recirculations are **not timed**.
