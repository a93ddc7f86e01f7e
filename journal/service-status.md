# Readers get the services' status from the index that derives the rules

**The problem.** In a national drill 38,000 services were out, and [nothing said so](bugs/services-left-out.md). `trace` follows one service, and `audit` fetches every flow. Draining a service's end stopped it with no warning,
because the drain's check left the drained switch out of the routes that it counted. That check now also asks, of the same connected parts, whether each service keeps a route.

| Option | Verdict |
|---|---|
| The client proves it from the flows | Not built. It would fetch some 2.4 million rules for one line of counts. |
| Each controller gives the summary of its last round | Not built. In a storm no two are of one version, so nothing can be matched, and a median gives no list. The metrics work this way. |
| A second index for readers | Not built. It doubles the largest part of a controller's heap. |
| **The rounds' own index steps to the version asked for, and f+1 sign the same bytes** | Chosen. The index is a function of the version, so it can step back as well as on. |

Rounds wait while a reader has the index. So readers get a tenth of its time, and only versions of the last 5 s. They queue in order of arrival, so one greedy reader slows the status for others.

**Measured** as whole runs of `cairnctl`, with four controllers on one machine. The large network is `national` with 3,990 switches, in a storm of 700 updates a second, on 11 cores. The small one is `small`, idle, on busy cores.

| Seconds | 500 services | 200,000 |
|---|---|---|
| `service status`, 7 runs | 0.04 to 0.07 | 0.06 to 0.14 |
| With `--limit 10000` | 0.04 | 0.7 |
| From a mirror, 4 runs | 0.03 to 0.04 | 0.05 to 0.09 |
| `drain --dry-run` | 0.2 | 4.6 |

**A wrong guess.** At 9a668499 a mirror built its index only when asked, to spare those that never are. On busy cores the first answer took 11.6 s, and later ones 0.6 to 2.2 s, since each paid for the storm since the last. The console gives up after 3 s.
A mirror whose plan has services now keeps the index in step, and pays in memory what a controller does for it.
