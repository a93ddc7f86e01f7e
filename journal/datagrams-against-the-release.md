# Datagrams against the release

Did the [new transport](carriers-and-standbys.md) pay? Where controllers crash at national size, yes. With no faults it costs, as [crowds](crowds.md) shows.

These were played in turn with 4f6cd8d, to which only the lab's presets and `crash` had been added, on one 32-core virtual machine (AMD EPYC), with seed 41. "Waited" is how long the machine's cores waited for the host's.
No finished run lost an update or broke a rule. Times are in ms.

## `hurricane+no-services+crashes`, at 721d4919

| In order | Waited, s | p50 | p99 | Worst 5 s | Slowest first vote, s | Load, s | MiB | The harness's lag at p99 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Release | 14 | 374 | 4,933 | 6,055 | 6.3 | 80 | 2,392 | 487 |
| Datagrams | 2 | 213 | 1,573 | 2,296 | 7.1 | 94 | 1,948 | 290 |
| Release | 1 | 255 | 2,114 | 2,524 | 4.2 | 52 | 2,206 | 290 |
| Datagrams | 330 | 1,136 | 13,940 | 16,427 | 7.4 | 117 | 1,948 | 3,277 |
| Release | 408 | 1,416 | 27,568 | 30,869 | 9.7 | 75 | 2,501 | 2,755 |
| Datagrams | 0 | 195 | 1,264 | 2,072 | 6.3 | 77 | 1,868 | 244 |

First votes are no quicker on a shared machine, though the handshakes have gone. Building the keys' tables [at the start](restart.md#at-the-national-size) takes a core that is free only on a machine of its own, and may be part of that. It was not timed by itself.

## The reference storm, at 9d899a51

The cores waited for 448 to 1,697 s in every run, so these compare nothing.

| p99 | Release | Datagrams |
|---|---|---|
| `storm+seconds-20` | 4,907; 536; 551 | 1,565; 605; 196 |
| With `crashes` | timed out in its check; 472; 280 | 267; 1,106; 636 |

It was then played in turn with the unchanged 4f6cd8d on an idle 32-core Xeon, at d2a72430 and with seed 47:

| | Release | Datagrams |
|---|---|---|
| p50 | 29.2; 29.2; 29.1 | 29.3; 29.0; 28.8 |
| p99 | 53; 58; 57 | 63; 61; 57 |
| Load, s | 5.2; 5.0; 4.8 | 12.2; 12.1; 9.7 |
| A controller's cores | 1.21; 1.23; 1.18 | 1.43; 1.34; 1.25 |

On that machine, beside other tests, the storm took 170, and with crashes 497 and 207. The worse of those had 552 in its worst 5 s.

## Next

Relays were to be built too if datagrams missed their targets. They missed, and relays have not been built. On [separate machines](national-on-separate-machines.md) most of a burst's wait is now the change of leader, which no transport would shorten.
