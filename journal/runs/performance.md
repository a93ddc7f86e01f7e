# The fourth release's figures

*This report was a page of the manual up to 4f6cd8d. Its runs are of commit 0efbb73, whose switches reported by TLS streams. The current figures are in [performance](../../docs/performance.md).*

## Method

The network has 12,000 switches, 180,000 links and 2M flows. Seven controllers are placed 3+2+2, with round trips of 10, 20 and 25 ms, TLS and fsync on, and 2,000
verified route questions a second. A storm is 5,000 updates a second, with a burst of 4,000 reports in 5 ms every 10 s. Bursts are 8% of the updates, so they set the p99.
Latency is open loop, from the change at a switch until it holds a verified receipt. It includes the simulated switches' own lag, which is 10 to 30 ms at p99 in a storm.

Each controller has an AMD EPYC virtual machine with AVX-512, and each site has one of 8 cores for its switches and readers. The machines' network is a tunnel that runs on their own cores.

| Machines | A controller has |
|---|---|
| Small | 4 cores, shared with the tunnel. Under load the tunnel and the host's other tenants leave it about 2. |
| Large | 4 of 8 cores (`+cores-4`), so the tunnel runs elsewhere. |

Every machine runs [one command](../../lab/README.md), which plays the [named drills](../../lab/README.md):

```sh
./figures --self HOST --controller-hosts ... --switch-hosts ... --load 0 ./cairn-lab long pause-bursts+seconds-40
```

Times are in ms. A range is over three runs, on small machines unless it says otherwise; those runs had three clusters and the seeds 11 to 13. Cores and memory are of the controller that used most. The figures are of one build unless they say otherwise,
and [runs.csv](drills.csv) has each run with its commit, and those of [growth.md](growth.md). The lab refused one run of `rate-40k` because the clocks were over 3 ms apart, and the ranges leave it out. The hosts' speed drifts by more than most changes are worth.

## Targets

| What | Drill | Target | Measured |
|---|---|---|---|
| A normal day, 800 updates a second | `normal` | p99 ≤ 45 | 51–64: **missed** |
| The storm, 120 s | `long` | median ≤ 35 | 39.9–43.5: **missed** |
| | | p99 ≤ 75 | 112–156: **missed** |
| The same on large machines, 20 s | `storm` | median ≤ 35 | 36.3–38.4: **missed** |
| | | p99 ≤ 75 | 89–95: **missed** |
| Without its bursts, 20 s | `no-bursts` | p99 ≤ 50 | 58–68: **missed** |
| The leader and its successor fail 10 ms into each burst, 40 s | `pause-bursts` | p99 ≤ 180 | 246–273: **missed** |
| | `kill-bursts` | p99 ≤ 180 | 332–441: **missed** |
| | `isolate-bursts` | p99 ≤ 180 | 294–371: **missed** |
| | all three | worst 5 s ≤ 250 | 283–514: **missed** |
| Each of 32 lies in turn, with a stolen switch key, 320 s | `all-lies` | p99 ≤ 200 | 179–209: **missed** in 1 of 3 |
| | | worst 5 s ≤ 300 | 387–1,563: **missed** |
| A leader that proposes every 2 s | `slow-one` | gap ≤ 150 | 120–153: **missed** in 1 of 3 |
| A plan change of 25,000 links | `replan` | worst 5 s ≤ 300 | 134–154: met |
| | | no leader deposed | 0: met |
| An overload, on both kinds of machine | `overload-90k` | no leader deposed | 0–2: **missed** in 1 of 3 |
| | `overload-120k` | no leader deposed | 0: met |
| A boot of all switches | 18 drills without faults | no leader deposed | one change in 3 of them: **missed** |
| From a cut to a verified route | `long` | p99 ≤ 120 | 146–288: **missed** |
| | `storm`, large machines | p99 ≤ 120 | 105–118: met |
| | faults in bursts | p99 ≤ 250 | 271–569: **missed** |
| | `all-lies` | p99 ≤ 250 | 278–304: **missed** |
| | all of those | no failed read | 0: met |
| Empty disk to voting, one peer lying | `wipe` | ≤ 2 s | 1.47–1.65 s: met |
| | | the storm's p99 ≤ 75 | 113–187: **missed** |
| Quorum lost | `long-outage` | stale in 600 | 484–488: met |
| Quorum back | | commits in 1,000 | 197–224: met |
| | | 10 s of backlog drained in 1.5 s | 1.4–1.7 s: **missed** in 1 of 3 |
| The same after all seven were killed | `long-blackout` | commits in 1,000 | 916–954: met |
| | | drained in 1.5 s | 4.2–7.1 s: **missed** |
| 60,000 updates a second for 30 s, large machines | `rate-60k` | p99 ≤ 500 | 140–184: met. Small machines [hold less](#rates). |
| Twice that for 10 s, large machines, 2 runs | `overload-120k` | 54,000 reports certified in each second | 42,934–44,873 in the worst: **missed**; 59,060–61,014 on average |
| | | link-downs' p99 ≤ 500 | 2,828–3,149: **missed** |
| | | no failed read | 0: met |
| One controller | `rate-60k` | ≤ 25 µs a report | 46.7–47.4: **missed** |
| | `long` | ≤ 0.75 core | 1.16–1.40: **missed** |
| | | ≤ 600 MiB | 497–517: met |
| Empty cluster to the whole view | `long` | ≤ 8 s | 8.2–10.4 s: **missed** |
| | `storm`, large machines | ≤ 8 s | 5.4–7.3 s: met |

## A storm of 30 minutes

`marathon` was played once, on small machines. Every second burst met a pair of lies with a stolen switch key, and the others two kills, two pauses, two cuts or a wiped disk. Of its 9,000,000 updates
none was lost, the checker found no violation, and none of 3.9 million reads failed. The lab marked its times as doubtful, because the clocks were up to 5.9 ms apart.

| What | Target | Measured |
|---|---|---|
| The whole run's p99 | ≤ 500 | 302, with a median of 53: met |
| Each minute's p99 | flat | 217–475 in 29 minutes, with no trend, and 688 in one: **missed** |
| The worst 5 s | ≤ 300 | 2,976: **missed** |
| Memory, by the minute | flat | 589–686 MiB, with no trend: met |
| Disk | bounded | It grew for eight minutes, and then stayed at 804–808 MiB: met |

Four times, some switches waited 1 to 5 s while commits went on. Each time two controllers had begun to lie 4 s after two others were restarted. The [likely cause](../bugs/only-silent-homes.md) is fixed, but this storm has not been played again.

## Rates

These drills have no bursts, and about one update a report until the cluster falls behind and switches merge their changes. `rate` drills last 30 s, and `overload` drills 10 s.

| Cores and machines | Drill | Runs | Reports certified a second | In the worst second | p99 | Link-downs' p99 | Failed reads | µs a report |
|---|---|---|---|---|---|---|---|---|
| 2, large | `rate-30k` | 1 | 29,904 | 28,676 | 135 | 135 | 0 | 52.2 |
| 4, small | `rate-40k` | 2 | 39,160–39,405 | 37,189–38,503 | 364–423 | 274–329 | 0 | 48.6–49.8 |
| 4, small | `overload-90k` | 3 | 28,630–33,052 | 26,550–26,741 | 1,625–2,025 | 626–1,397 | 0 | 63.9–76.4 |
| 4, large | `rate-60k` | 3 | 59,596–59,726 | 55,250–58,434 | 140–184 | 138–178 | 0 | 46.7–47.4 |
| 4, large | `overload-120k` | 2 | 59,060–61,014 | 42,934–44,873 | 3,060–3,699 | 2,828–3,149 | 0 | 58.2–59.2 |
| 8, large | `rate-80k` | 1 | 79,048 | 77,505 | 200 | 178 | 0 | 46.0 |

The rows with 2 and 8 cores are the only rates tried there, and are not their limits. An overload that lasts over 20 s [can make reads fail](../overload.md#reads-that-fail-in-a-long-overload).

## What a report costs

This is the mean of the seven controllers' profiles at 40,000 reports a second on small machines (`--profile rate-40k`), in one run of a build from shortly before 0efbb73. Each sample counts for the first stage
in its stack. The floor is what the hardware would allow. A report allocates about 1,050 bytes, reads included, against a target of 500.

| Stage | µs a report | Floor | Target |
|---|---|---|---|
| Switches' signatures | 5.3 | 1.5 | 4 |
| Applying, Merkle hashing and freeing old nodes | 8.7 | 2 | 5 |
| Switches' sockets, TLS and receipts | 5.7 | 3.7 | 6 |
| Parsing, lanes, blocks and consensus | 5.4 | 0.8 | 2.7 |
| Peers' sockets, and controllers' signatures | 3.4 | 0.6 | 2 |
| Log and checkpoints | 2.9 | 0.5 | 1 |
| Collecting garbage | 1.8 | 0 | 1 |
| Scheduler and the rest | 2.9 | 0.5 | 2 |
| **The write path** | **36.1** | **about 10** | **25** |
| 2,000 reads a second, and the upkeep of routes | 4.7 | | |
| The lab's recorder | 0.9 | | |

That run's disks were slow; in two others the log and checkpoints took 1.9 µs. [docs/design/view.md](../../docs/design/view.md#signatures) has the first row for other processors.

## Why targets are missed

| Target | Cause | Designs tried |
|---|---|---|
| The median, and a normal day | The floor on these machines is about 33 ms: 20 on the wire, 7 in the tunnel, 3.5 waiting for a batch and a cut, 2 in syncs and 1 applying. For the farthest site the median is already about 45. | [fewer packets, other intervals, and one sync in place of two](../healthy-latency.md); [the leader carrying all data](../lanes.md) |
| A storm's p99 | One report from the far site takes 47 ms. The simulated switches need 16 more to sign a burst, and the tunnel 17 to carry it and its receipts. The controllers add about 29, in six steps of at most 8. | [smaller cuts, and more or fewer workers](../healthy-latency.md#a-burst); [UDP, and polling](../switch-sockets.md) |
| Two faults in a burst | The deadline and the complaints take 100 ms. The new term then needs every remaining controller, the far site included, and its first blocks are final at about 175 ms. The burst's own time comes on top. Kills are slower than pauses, for a reason that was not traced. | [acks that outlive a term, and fewer copies from the switches](../changing-leader.md); [both orderings](../lanes.md#both-designs-timed-in-turn) |
| Lies | The worst seconds are those of two windows of forgeries, which take every core. Most other slow ones have a burst that meets a bare quorum; they were not all traced. One run's gap of 1.5 s was [a bug](../bugs/stall-after-pardon.md) that is fixed. | [one budget for each peer](../one-budget.md); [sending switches away from a lying home](../lying-homes.md) |
| From a cut to a route | The commit alone takes about as long as the target, and the read follows it. | [two kinds of bounds](../route-bounds.md), and [preparing them before anyone asks](../tenfold.md) |
| An honest leader's term | With every core busy, Go's scheduler and collector can hold the leader's thread up for longer than its deadline. | [spare threads, and a deadline that follows the round trips](../changing-leader.md#why-an-honest-leader-is-late) |
| 0.75 core | The 200 blocks a second cost only 0.3 core. The rest is reads, the reports and waking up, all on cold caches, where a signature takes three times as long as in a benchmark. | [longer intervals, and the runtime's settings](../healthy-latency.md#the-cost-of-a-block) |
| 25 µs and 500 bytes a report | No stage is over a fifth of the whole. Applying is the largest, and waits for memory. The kernels run at about half their benchmark speed on these shared hosts. A report's own bytes are allocated twice, which is already 400. | [slabs, and hashing in 16 lanes](../arena.md); [batched reads of memory, and pooled entries](../report-cost.md) |
| An overload | Link-downs alone are three quarters of the highest rate, and other changes ride with them, so reports grow fuller and fewer. At 120,000 a second the switches' machines are overloaded too, and ran 120 to 200 ms late at p99. | [ranking at the switch and at the home](../overload.md#link-downs-first); [holding other changes back, unsigned](../holding-back.md#link-downs-in-an-overload) |
| Loads and backlogs | Both wait for thousands of TLS handshakes, on controllers and on the switches' machines. After all seven were killed, commits take about a second to resume, and the routes' bounds must be built again as well. | [one home first, and resumed sessions](../holding-back.md#a-boot) |

## Not measured

- **Most pairs of lies, on separate machines.** `all-pairs` takes 83 minutes. All of it has been played [in the simulator and on a small network](../lying-homes.md#every-pair), and the 30-minute storm has the first 90 of its 496 rounds.
- **A network with an MTU of 1,500**, since controllers took up two-way connections. The tunnel's is 60,000.
- **Real hardware.** Every figure is of virtual machines and simulated switches. [lab/docs/forwarding-drills.md](../../lab/docs/forwarding-drills.md) describes the drill on real Open vSwitch bridges.
