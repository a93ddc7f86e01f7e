# An instrument for a national carrier

## The problem

The target became 120,000 switches, 200,000 services and 20,000 updates a second, with machines that die. The lab had neither such a network nor such a death.
Its largest preset was the reference mesh made ten times as large, in which every switch has 30 links, and its `kill` is a gentler fault than any that a carrier meets:
the kernel resets every connection at once, and keeps every write.

## The network

The presets are described in lab/docs/workloads.md. What had to be decided:

- **A burst counts updates, and not reports.** Parallel links are cut together, so a switch reports about two in one report. A burst of 10,000 reaches about 4,500 switches.
- **A hurricane is scattered.** My first thought was to kill the 6,000 switches nearest to a town. But a link whose ends die together needs no report, so that would have been a
  large event with almost no load. Every fourth switch of an area dies instead. About 3,700 of its 29,000 updates are still excused.
- **A disaster's first blow comes on top of the rate.** Otherwise the grid's 90,000 excused updates would have bought the cluster over four seconds of rest.
- The other presets' files did not change: I compared `small`, `meridian`, `lattice` and `ruins` byte for byte with those of 4f6cd8d.

In a sample of 60 services the shortest paths had 5 to 19 links, and 11.9 on average, before any firewall.

## A crash

**Silence.** A dead machine sends nothing, and a rebooted one answers old connections only when they send. A process that is stopped behind a socket filter does the first. But it must be
killed before its successor can listen, and its kernel then tells every peer. These were weighed:

| Way | Why not |
|---|---|
| `TCP_REPAIR`, which closes silently | It needs `CAP_NET_ADMIN`, and drills need no privilege. |
| A key for TCP-MD5 on one side only | It depends on how the kernel was built. |
| A small process that inherits the sockets, and resets each when data comes | The kernel would still answer keep-alive probes, so an idle switch would never learn. |
| **A TTL of 1 on the dying sockets, and `IP_MINTTL` of 2 on the lab's others** | Chosen, and the only one built. The peer's kernel drops the reset. Later resets come from no socket, with the usual TTL. |

**The disk.** Holding writes in memory until their sync is the simple way, and wrong: a plain `kill` in the same schedule would lose them too, while the watermark survived, and no
real machine does that. So `fragile.Disk` writes through, and remembers how to undo each write and each name until its sync. It loses all that is unsynced, which is the worst case for
durability. It does not tear writes; `memfs` does, in the tests of the log. A property test holds it to a model. It is used only in drills that have a crash, since it reads before it writes.

With shared connections the crash is still too kind. One switch's write finds the reset for all the switches of its process.

## The harness's lag

The aim was under 20 ms at p99. **It is missed, at 122 ms.** All runs are of 4f6cd8d's controllers and agents, on an idle 32-core virtual machine (AMD EPYC): the first 30 s of `national`
with no services, seed 3, three runs each. Rows 1 and 2 were played in turn, and so were 3 and 4. Times are in ms, and the lag's p99 comes from a histogram with steps of a fifth.

| | Harness | Lag p99 | Lag max | Latency p50 | Latency p99 | Worst 5 s |
|--:|---|---|---|---|---|---|
| 1 | As it was: 8 threads in each of three processes | 172, 244, 290 | 181, 254, 319 | 116, 116, 113 | 279, 428, 379 | 330, 586, 435 |
| 2 | 20 threads (acf9a700) | 205, 172, 172 | 210, 203, 182 | 116, 114, 114 | 377, 310, 394 | 428, 330, 421 |
| 3 | And dead agents end in turn, and workers leave a quarter of the threads free (79aced68) | 122, 122, 122 | 132, 136, 152 | 115, 114, 112 | 315, 411, 350 | 341, 585, 369 |
| 4 | And the controllers run under `nice` (ad33a81a, reverted) | 102, 86, 86 | 105, 95, 95 | 116, 117, 142 | 372, 358, 353 | 398, 413, 542 |

The median lag is 0.3 to 0.4 ms. The p99 is the end of the hurricane's queue, which is over 1% of all events and falls mostly on one process.

- I first blamed the teardown of 6,000 agents, each with seven goroutines. A profile at a fifth of the size gave it under a tenth of the samples, though it had few.
- An execution trace showed workers holding every thread until they were preempted, so that the schedule's goroutine and the sockets' writers waited behind them. That trace was taken on a busy machine.
  Row 3 has both changes, so **neither has a figure of its own**.
- `nice` lowered the lag, but seconds with no burst then reached a p99 of 400 to 800 ms, where they had been at about 200. It only moves the wait, and puts it where it is harder to see. Row 3 stays.
- **The floor.** The hurricane is some 12,000 reports. Row 3 spends about 150 µs of a thread on each, on memory that is cold. 20 ms would need all 32 cores at 50 µs, while
  seven controllers check those same reports on the same cores. So it needs a cheaper agent, or other machines for the switches. Both wait for the transport that has no sessions.
- One lead that I did not follow: the runtime's scavenger gives back the pages that `WarmHeap` has touched, and was a third of the profile of a schedule that had only the hurricane.

Such a drill takes 150 to 250 s with its check: 15 s to found, 50 to 95 to load, 20 to export and 23 to check. With services it does not fit in ten minutes, since 4f6cd8d lays them at
about 500 a second. One run with a fifth of the network and 40,000 services, on a busy machine, took 79 s to lay them, and ended with 19,561 out. The full network with services was not played.

## Two crashes at each burst

The same 30 s, seed 4. The leader and its successor crash 10 ms into each burst, one of which is the hurricane, and restart 3 s later. Played in turn, with the harness of row 3.

| | 4f6cd8d | cd4545b9 |
|---|---|---|
| p50, ms | 434, 264, 267 | 357, 399, 325 |
| p99, ms | 9,142, 4,700, 5,106 | 2,844, 7,689, 2,897 |
| Worst 5 s, ms | 11,565, 6,169, 6,375 | 3,417, 9,441, 3,715 |
| Lag p99, ms | 1,638, 974, 410 | 244, 1,638, 102 |
| Slowest first vote after a restart, s | 7.4, 4.2, 5.1 | 4.8, 8.5, 4.2 |
| The host kept the cores waiting for, s | 43, 1, 3 | 1, 23, 1 |

No run lost an update, failed a read or broke a rule. Each side's worst run is the one that the host disturbed. Nothing was done for speed between the two, and I did not trace the difference.
In cd4545b9 most seconds after the first crash have a p99 of 2 to 3 s, which suggests a timer in the switches' path and not a want of CPU. 4f6cd8d recovers further between crashes, and then does worse.

To time 4f6cd8d with this lab, pick these commits onto it: 3b7666d8, 31904dbc, 22f7145f, acf9a700 and 79aced68.

## The reference network after the fixes

`figures --gen '--seed 21'`, 4f6cd8d and 165bc0a9 in turn. The host kept the first two runs of 4f6cd8d waiting for 449 and 223 s in all, and no other for over 60.

| Drill | | 4f6cd8d | 165bc0a9 |
|---|---|---|---|
| `storm` | p50; p99 | 42.7, 36.1, 36.3; 156, 105, 101 | 38.1, 39.8, 35.3; 116, 125, 84 |
| | cores | 1.89, 1.67, 1.70 | 1.74, 1.89, 1.56 |
| `kill-bursts+seconds-20` | p99; worst 5 s | 237, 323, 253; 252, 335, 266 | 329, 242, 236; 344, 253, 241 |
| `all-lies+seconds-30` | p99; worst 5 s | 374, 177, 129; 408, 210, 204 | 140, 118, 182; 163, 134, 190 |

No difference is outside the runs' spread. Those three rounds of lies convict nobody, so they do not show what a pardon by a new key costs.
