# A trial of the clients' record

A model tested 35b81342, as a tester who wrote none of the code. It read the Go client, the commands that write services, the mirror and its archive.
It ran the unchanged programs on six very busy cores, so it judged no latency.

## Finds

Each showed at least twice, and passed its control. None loses a confirmed write.

| Case | What happens |
|---|---|
| [interrupted-apply-removes-service](bugs/interrupted-apply-removes-service.md) | An interrupted `service apply` with no `--prune` leaves a service removed. It was a lead of [an earlier trial](trial-of-the-commands-fixes.md). |
| [idle-homes-forgive-rate](bugs/idle-homes-forgive-rate.md) | With `rate=1`, 1,536 puts are saved in 4 s. |
| [repeated-remove-fails](bugs/repeated-remove-fails.md) | A repeated `service remove` fails if the operators use one of its names. |
| [history-calls-displaced-redefined](bugs/history-calls-displaced-redefined.md) | The history says that a displaced service was redefined. This was known, and had no script. |

## The record

Three processes shared one application's key. They made plain, conditional and pipelined writes with deadlines from 20 ms to 100 s, and were killed and paused.
Four readers, two of them through archiving mirrors, listed services, asked for routes, held versions, and kept copies and watches. Simulated switches reported meanwhile.
Processes were killed, stopped, paused, cut off, split and given 25% loss, and at times all controllers were killed at once.

A checker of the tester's own took the archive's history of writes as the truth, and held every request against it:

- A confirmed or refused write is there once, with its number and outcome. One that failed otherwise is not. Each condition was judged rightly.
- No write applies after one that began later than it ended, or than its process died. Pipelined writes keep their order.
- Each list is that of its version. One version has one root, route and network, whoever gives it, and a watch's differences lead to that network.
- Fresh answers have all that was confirmed 515 ms before, and linearizable ones all that was confirmed or read. No client goes back untagged.

| Run, once each | Writes begun | Result |
|---|---|---|
| 60 s of short faults | 4,583 | held |
| 150 s, with six controllers replaced while clients and mirrors were paused | 5,561 | held |
| No quorum for 330 s | 3,472 | held, and all clients resumed. The longest write ended after 30 s. |
| One mirror killed and one paused for over five minutes, among short faults | not counted | Both leapt, named the gap, and filled it in about 90 s. Writes and lists then matched. The check of past networks did not finish. |
| 100 s, with the key replaced seven times, four of them after a revocation | 5,467 | held. No write that was told "may not write" was saved, and nobody was convicted. |
| 110 s of changes to wiring, roles, policies and drains | 6,180 | held. `diff`, `--at`, and the histories of 40 links, four routes and four services agreed with reads at 25 versions. |
| The same for 150 s, on 120 switches | 4,831 | The record held. The check of the past did not finish. |
| 200 s with nine controllers | 8,454 | held |

In the fourth and seventh runs some clients had no fresh answer or receipt in the last 7 to 19 s, while the cores were starved. That was not traced.
A dry run after `service apply` found no difference for eight rows with unusual spellings of addresses, bandwidths, constraints and lines.

## Leads

Seen, with no case:

- With 2,000 goroutines on one `Client`, reads of a link failed with "too many requests in progress", or lost their connections, well before their deadlines. With 500 none did. The client queues only routes.

Read in the code, and not tried:

- A new archiving mirror of a young cluster replays old blocks, and admits callers by each old plan in turn. It was seen to refuse a newer key so, and would for a moment admit a removed one.
- A home that has rested or restarted should give the burst of `idle-homes-forgive-rate` again.
- `Client.Watch` replaces its stream each minute. On a mirror that has 256 watchers it can lose its place then.
- Several readers of different past versions evict each other's, as an archive keeps two. Their rebuilds wait in one queue, which takes no account of keys.
- An `export` holds its version only from step to step once its key has four holds, as after four killed exports.
- A held version is lost once all controllers have restarted, even one at a time.

Not tried: liars, disk faults and power cuts, recoveries, upgrades, switches' receipts, and the limits on connections and followers.
