# Switches in a crowd

The handshakes here are superseded by [hello](hello.md), and the costs by [polled-sockets](polled-sockets.md).

## The problem

The [one timer](one-timer.md) was tuned in the simulator, with 90 switches and free CPU. On real processes the datagram transport was slower than 4f6cd8d at a boot, in a storm and after an outage. **It still is, by less.**

These are of `meridian`, seed 1, with `--rtt 10,20,25`, on an idle 32-core virtual machine (AMD EPYC). Each figure is one run, and each build was played in turn with 4f6cd8d. The storm lasts 20 s, and an outage 10 s.

| | 4f6cd8d | 572a13e5, before | With df53cdc5 to e0387643 |
|---|---|---|---|
| The load, s | 11.3, 8.8, 11.3, 8.3, 9.6 | 17.7, 16.4 | 15.2, 13.0, 15.0 |
| The storm's p50, ms | 37.3, 35.7 | 37.0 | 37.0 |
| Its p99, ms | 89, 90 | 121 | 129 |
| The harness's lag at p99, ms | 22, 22 | 51 | 43 |
| A controller's cores, mean | 1.44, 1.41 | 1.60 | 1.66 |
| Its memory, most, MiB | 517, 504 | 483 | 466 |
| The switches' cores | 2.0, 1.9 | 3.3 | 3.6 |
| Drained after dc1 was cut off, s | 1.6, 1.6 | 2.9 | 2.5 |
| Drained after all seven died, s | 3.4, 3.7 | 6.2 | 4.0 |

The middle column's two outages were in one run, which the host kept waiting for 232 s in all, so it overstates the gain. In the last column the controllers crashed, and in the others they were killed.
That column also has unrelated commits. No run lost an update or broke a rule.

At 60,000 updates a second for 8 s, both on a disturbed host, 4f6cd8d certified about 15,000 reports a second and 572a13e5 about 9,500. That was not repeated.

## What the profiles showed

**The timer sent every switch to every controller.** In a boot or an outage all timers run out, and each further controller costs a handshake. So did each line that a table left.
With 64 fetches for each socket, thousands waited for the cores at once. That is the likely source of the EOFs, since a controller ends a handshake after 10 s.

**Relaying is most of the switches' work in an outage.** When no controller answers, all switches ask for a way on all 30 links. The first to be served again offered one, which spread through the mesh while the rest were still cut off.
Their polls then opened streams. And for 40 s afterwards everyone still counted as asking, so a second outage began with ways going round the loops.

## The changes

Few have a figure of their own. "A third" is `meridian --switches 4000 --rate 1700` on 11 cores of a busy machine, profiled, with a cut and then a crash of all, once for each build.

| Change | By itself |
|---|---|
| A node with no way looks at its links four times a second, and not at each word (df53cdc5). | 1,000 words cost 30,028 looks, and now under 1,300. |
| Only a controller that has answered follows the homes as carrier or lender, and late retries keep two homes. Other keys are paced by the switch's number (dba01a79). | Most likely the gain in the load above. With no other keys, a retry could reach nobody. |
| Four times as many sockets in the lab (54f988b4). | **None shown.** I guessed that writers queued for the sockets' locks. The lag fell by one step of its histogram, and the switches' CPU rose. |
| A served switch declines a way, and one that hears a controller again probes its other homes (ed6fbcd8). | With the next, and the sockets: a third drained in 3.8 s after the crash, from 6.0, and in 1.7 s after the cut, as before. |
| A carrier stays while nobody has credit (e0387643). On a third, each report had been put in a lane about twice. | In the simulator, 1.20 submissions a report, from 1.35. |
| A switch that had no way at all carries nothing for 3 s after it is served. | Not timed in a drill, and in no figure above. In a row of three switches, 12 polls during the backlog became none. |

Sending each late retry to all homes and one other controller was built first. It sent a third more than the tests allow, and found a live controller 100 ms too late when all homes were gone.

A fast signer for TLS could save at most 5% of the switches' CPU in a boot. It was dropped untimed, because `cairnctl` exports that key in a form that needs the standard type.

## What it costs

- A switch with a high number holds only its homes' keys for much longer after its start: up to half an hour until the fourth. If all three fail meanwhile, it waits up to 30 s before it tries another.
- A switch that stays cut off after an outage waits 3 s longer for its neighbours.

## What remains

- **A stall as the quorum returns.** In both runs of a third, three controllers put nothing in their lanes for 0.5 s after the cut healed and they took writes, and few receipts came meanwhile. It was not traced.
- After a restart of all, the start takes 0.55 s and the timer up to 0.8 s. That is over a second before any work. A word from the restarted controller to its saved contacts would end the timer's wait.
- A boot takes three full handshakes for each switch, about 0.7 ms of CPU at each end. `national` with 30,000 switches loaded in 50 s on 11 cores before these changes, and lagged by 51 ms at p99. It was not played again, nor at full size.
- A report is sealed and sent three times, and the lab delays two of those in user space. That is the likely reason why a burst takes the simulated switches twice as long. Their lag is about half of the p99's rise.
