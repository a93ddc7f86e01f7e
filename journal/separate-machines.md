# Separate machines

## The questions at the national size

One machine of 32 cores cannot answer these. The national drill fills it, its memory does not hold half an hour of the storm, and it has no power to cut.

1. **Does the national storm last 30 minutes,** with its services and a fault at nearly every burst? Do the controllers' memory, disks and tables stay bounded? [The only try](national-marathon.md) ended after 14 minutes, and had no services.
2. **Is any receipt lost when machines really lose power,** all seven at once too, or a whole site? And what does an MTU of 1,500 cost?
3. **Which faults keep promise 4 at this size?** Pauses, cuts, a rolling restart, most lies and a wiped disk have never been played at it. The others were played once, each on another commit.

The smallest cluster for one drill is [13 machines of 8 cores](where-the-time-goes.md#set-up). The long storm needs a small fourteenth to follow its record.
A drill takes 7 to 9 minutes, and there are about 14 kinds, so a second set of 13 plays beside the first.

## The answers

1. [The long storm](national-marathon.md#with-services-on-separate-machines) finished, with level memory and disk. It did not keep promise 4.
2. No receipt was lost in [real power cuts](#power-cuts). An MTU of 1,500 made no clear difference to a run with crashes. It may slow a recovery.
3. **Promise 4 is not kept reliably at this size.** With two controllers faulty, the whole run's p99 was 343 to 707 ms, and the worst 5 s were within 500 ms in three runs of thirteen.

The machines were [as before](where-the-time-goes.md#set-up), with chrony, and with loops of idle priority that kept seven cores of each awake. Each set had a second judge, which checked one run while the next played.
[Every run that ended](runs/national-separate-machines.csv) has a row, the void ones too. The machines were held for 112 minutes, which cost 409 core-hours.

### The final code

These are all the runs of 56751163, each of the hurricane with its 200,000 services unless it says otherwise. Times are in ms unless marked, and bold is over the promise.
The whole checker found no violation and no lost update in any. Reads failed only in the two in which all seven controllers died.

| Drill | Seed | Median; p99; worst 5 s | Repairs' p99 | Broken paths | First votes, s | Load, s | MiB | Stolen cores | Skew |
|---|--:|---|--:|--:|---|--:|--:|--:|--:|
| No faults | 62112 | 111; 225; 245 | 687 | 0 |  | 35 | 2,894 | 0.5 | 3.8 |
| `crashes` | 61009 | 154; 469; **765** | 1,036 | 0 | 1.7 to 3.4 | 30 | 2,912 | 0.4 | 2.9 |
|  | 62113 | 145; 418; 442 | 1,093 | 0 | 1.8 to 3.0 | 30 | 2,864 | 0.6 | 3.1 |
|  | 62212 | 177; 483; **744** | 921 | 0 | 2.2 to 6.4 | 41 | 2,921 | 1.3 | 1.7 |
| `pauses` | 62109 | 137; 400; 433 | 985 | 0 |  | 53 | 2,980 | 0.6 | 2.2 |
| `cuts` | 62110 | 144; 378; **644** | 869 | 0 |  | 32 | 2,934 | 0.6 | 2.9 |
| `grid-with-dc3` | 62111 | 152; 469; **626** | 2,449 | 0 | 6.1 to 6.6 | 32 | 2,983 | 0.3 | 1.7 |
| `rolling`, for 70 s | 62116 | 151; 390; **567** | 714 | 0 | 2.0 to 3.4 | 27 | 2,825 | 0.6 | 1.8 |
| `wipe` | 62207 | 150; 343; 402 | 765 | 0 | 6.9 | 35 | 2,932 | 1.5 | 7.4 |
| `slow` | 62204 | 153; 514; **824** | 822 | 0 |  | 36 | 2,934 | 1.8 | 0.7 |
| `forge+equivocate+bad-route+dark` | 62205 | 172; 438; **520** | 1,046 | 0 |  | 38 | 2,971 | 1.5 | 1.9 |
| `creep+rival+stolen` | 62213 | 184; 707; **827** | 1,334 | 2 |  | 44 | 3,023 | 0.7 | 4.1 |
| `all-crash` | 62114 | 153; 7,453; **8,186** | 5,333 | 33 | 1.8 to 2.0 | 34 | 2,795 | 0.6 | 3.1 |
| `crashes`, with `gen --bandwidth` | 62206 | 182; 512; **600** | 2,359 | 487 | 2.2 to 4.5 | 36 | 2,945 | 1.2 | 3.9 |
| `writes-5k` | 62115 | 225; 553; **571** | 2,680 | 0 |  | 28 | 3,274 | 0.6 | 0.8 |
| `crashes`, at an MTU of 1,500 | 62214 | 186; 514; **637** | 1,253 | 0 | 2.2 to 3.8 | 42 | 2,857 | 1.4 | 1.4 |
| Power cuts, at an MTU of 1,500 | 62215 | 152; 10,318; **11,605** | 6,465 | 3 | 4.3 to 17.2 | 62 | 2,903 | 2.2 | 2.8 |

Stolen cores are the most that one controller's machine lost to its host, as a mean over the storm. The seeds that begin with 622 were played on the other set of machines, which lost about twice as much.
**The lab refuses to quote the runs whose skew is over 3 ms.** It reads the clocks while the switches boot, which may inflate the skew, but I did not show that.
It also calls `slow`, `grid-with-dc3` and `all-crash` not judged, as their switches lagged by 140 to 244 ms at p99. The others lagged by 61 to 86, which is counted in the waits.

- **The misses are one to six seconds of a run,** often those of a burst that meets the fault. Of the runs with two faulty, only `creep+rival+stolen` was slow for longer: 14 of its 30 seconds had a p99 over 500. Its robbed switch's p99 was 235, and its two broken paths ended at that switch, whose key was contested.
- **`all-crash`:** commits resumed 1.9 s after the restart, and the backlog took 7.9 s. 3,311 reads failed, of which 1,204 met a controller that had started.
- **Bandwidth:** 485 of the 487 broken paths were stopped for lack of room. No link ended overbooked. Settling took 74 s, against 26 to 29 in all other runs.
- **`writes-5k`:** 4,472 writes a second were applied, and they carried after 4.7 s at p99.
- Rules changed 0.07 to 0.13 times for each update, 0.29 times in the grid's failure, and 0.62 with the writes.

### Beside the last release

Each release played `hurricane+crashes` with its own lab. The first two pairs had the same machines, but **half an hour apart and not in turn**. In the first pair the release lost more to the host.

| Drill | Seed | Median; p99; worst 5 s | Repairs' p99 | Broken paths | First votes, s | Load, s | MiB | Stolen cores | Skew |
|---|--:|---|--:|--:|---|--:|--:|--:|--:|
| 5be4ffd7 | 61009 | 255; 810; **992** | 21,415 | 0 | 3.0 to 5.4 | 45 | 4,116 | 1.5 | 2.0 |
| 56751163 | 61009 | 154; 469; **765** | 1,036 | 0 | 1.7 to 3.4 | 30 | 2,912 | 0.4 | 2.9 |
| 5be4ffd7 | 62113 | 225; 526; **593** | 17,832 | 0 | 3.0 to 5.3 | 38 | 4,130 | 0.5 | 1.5 |
| 56751163 | 62113 | 145; 418; 442 | 1,093 | 0 | 1.8 to 3.0 | 30 | 2,864 | 0.6 | 3.1 |
| 5be4ffd7 | 62212 | 251; 913; **1,112** | 23,646 | 0 | 3.3 to 6.7 | 52 | 4,176 | 0.8 | 2.3 |
| 56751163, on the other machines | 62212 | 177; 483; **744** | 921 | 0 | 2.2 to 6.4 | 41 | 2,921 | 1.3 | 1.7 |

The release settled in 45 to 51 s, against 26 or 27. Some of the gain in waits may be the hosts', or the lab's. That in repairs and memory is too large for that.

### Power cuts

The machines' programs died with no connection closed, and lost what they had not synced. Their kernels stayed up, so there was no boot to wait for. First dc3's two machines went, for about 15 s, and then all seven at once.

| Commit; MTU | Receipts checked | Violations; lost updates | dc3 votes again, s | All seven vote, s | Commits resume; backlog gone, s | Failed reads |
|---|--:|---|---|---|---|--:|
| b985b1d0; 60,000 | 1,866,715 | 0; 0 | 5.9 and 6.1 | 1.9 to 2.2 | 2.0; 8.8 | 5,377 |
| 56751163; 1,500 | 1,656,348 | 0; 0 | 7.9; the other had not within 13 | 4.3 to 4.7, and one 17.2 | 4.4; 14.6 | 6,960 |

The first is close to what the lab's own `crash` gives. The second took twice as long, and its load 62 s. It had the smaller MTU, but also the slower machines, of which one lost 2.2 cores. One run cannot tell those apart.

### An MTU of 1,500

The routes between the machines had that MTU from the switches' boot to the end of the storm. The exports and the records went at 60,000.
The tunnels did not saturate [as they once had](national-on-separate-machines.md#what-they-showed). Against the other run with crashes on the same machines, the load took 42 s for 41, and the kernel had 20% of a controller's machine in both.
That MTU was set on routes, and the tunnels still joined packets for their own way between the hosts. They dropped about 50,000 to 70,000 of a controller's packets in the boot, and none in the storm.

### What went wrong, and what was not tried

- **Four runs are void, because my loops starved them.** Linux shares the cores between sessions before it looks at priorities, and those drills were started from another session. `kernel.sched_autogroup_enabled=0` ends that. The long storm shared its loops' session.
- **One of those also had 77 violations, by my error.** I replaced a host of switches 20 s into the load, and its record of what it had signed went with it. The checker then found early reports "which no switch signed". The switches that it names are all of one region, which was that host's.
- **A run can die before its schedule,** when the reading of a clock times out in the switches' boot. That happened once. `figures` should read the clocks before it lets the parts start.
- Three machines that lost about 3 cores to their hosts were replaced between runs. Their runs are in the list.
- **Not tried:** nine controllers, the tenfold network, a second seed of any kind but crashes, and the whole checker on the other lies, which only the long storm told, for 6 s at a time.

## What they showed after the second release

The second release was tuned on one machine, since no others could be had. When they could, its storm's p99 was 134 to 208 ms on them, against the first
release's 256 to 455. [performance.md](../docs/performance.md) has today's figures. These are the things that one machine had hidden.

- **A burst is bound by CPU.** On one machine a controller borrows idle cores for those 100 ms. On four cores, of which the tunnel takes one, the order of the work
  does not matter: [highest-rate.md](highest-rate.md) has the experiment.
- **Honest leaders are deposed in a burst**, when one machine is slower than its voters, and the change makes the burst worse. [escalation.md](escalation.md) has three mends.
- **A controller that has just restarted sets the pace** when two others are down: [restart.md](restart.md).
- **Accepting switches three times as fast** looked harmless on one machine. Here it deposed up to four leaders in the first seconds of a load, and left the storm to
  a leader in a small site. It was removed.
- **Thirty-one controllers are no trouble.** One machine had given 427 to 948 ms; with about four cores each they give 190 to 243.
- **Ten times the network is.** One machine had given 119 ms, and these give 333 to 1,649, with three to six changes of leader in 20 s. I did not trace it. Snapshots take 4 to
  11 s there, and the collector walks 5 GiB. Booting all 120,000 switches at once had not finished after 315 s.

**The machines drift more than most changes are worth.** The first storm gave 36 / 114 ms. The same build gave 40 / 138
two minutes later, and later ones 41 to 49 / 151 to 226. I first took that for a regression. Two clusters, each alternating the second release and 374bcc4, gave a p99 of 163, 134, 208 and 180
for the old, and 177, 204, 179 and 161 for the new. The new changed leader once in two of its four runs, and the old never did, which may be the price of the quicker tests of a leader.
To compare two settings I now switch between them every 3 s within one run.

**Three of my own errors.** The first storms' exports were cut off, because the controllers stopped 14 s after the storm and seven exports take that long on one 8-core machine; `merge` passed
them all the same. I made it fail then, and it next failed every run in which a liar's export was rightly refused. And the check of a tenfold run was killed for lack of
memory beside the next run's switches, so those were checked on other machines; copying the first one's record may have overlapped the end of the second's storm, which gave the 1,649.

## Clocks that drift

To see how much slack the promise has, I left each controller two cores and played the schedule of crashes. Four runs of seven had an outage of one or two seconds. The first two were both of the new
build, so I took it for a regression, until the old one did the same. The timelines showed three controllers hit where the schedule names two, always when c3 led. Its machine's clock was 112 ms ahead: it paused itself
early, the others replaced it, and then paused the new leader and its successor.

The machines have no time service, and drift by up to 2 ms a minute. After 50 minutes they were spread over 125 ms, and the three that hold the switches over 48. That also pulls a burst apart, which flatters it:
storms gave a p99 of 108 and 117 ms before I set the clocks, and 132 just after, though the hosts were slowing too. The clocks are now set before each run. **No earlier figure from separate machines had that**, and
I do not know how far those clocks were apart. The product kept its safety throughout, as it should: it trusts no other machine's clock to within 10 s.

## Where 50,000 a second goes

At 35,000 a second the controllers' machines were half idle and the median was already 110 ms, so I looked for something serial. At 45,000 the leader's trace showed its window at a quarter of its limit, with 7,000 switches waiting
for room, and a collection of 200 to 370 ms every 1.2 s. Each collection slowed a round, and each slow round cut the window. That looked like the whole story. These are single runs of 10 s at 50,000 a second, at 03b1cf4, without the checker:

| Change | p50 / p99, ms |
|---|---|
| A window fixed near its limit | 679 / 1,254, and 693 / 1,507 |
| A heap of up to 2.4 GiB | 589 / 1,257 |
| Both | 562 / 1,202 |

So it was not. With the window open, applying one block of 600 reports took 4 to 30 ms for about 3 ms of CPU, and the machines had 0.1 to 1.8 of their four cores idle, mostly under one. The kernel took a whole core, for the sockets and the tunnel. Once
reports are late they are copied to three homes, which is why the idle time at 35,000 is gone at 50,000. It is short of CPU after all. At 35,000 a third of it is signatures, a fifth collecting, and a sixth applying.

## A shorter interval on a normal day

A normal day misses its p99 of 45 ms by a few. Cutting blocks twice as often at a low rate gave 51 ms against 52, for 0.88 cores against 0.66, one run each. It was not kept. The farthest site's median is 39 to 40 ms, of which
30 is the wire, and rebooted switches, which must connect and shake hands first, were over half of the slowest hundredth in another run.

## Ten times the network again

All four tries began their storm before the load had ended, because I allowed it too little time. So they are not quoted. One, of 60 s at 03b1cf4 on fast hosts and without the checker, had a p99 of 163 ms, and 136 to 176 in its
bursts. Three of 20 s at e893127 had 275, 348 and 5,583, with 0, 781 and 192 failed reads, no loss and no violation. Their loads took over 225 s, where b8f934a's had taken 197 to 199, and they held about 6,200 MiB against 5,500. The hosts were slow by then, but
collecting without the spare threads may also have slowed a load of that size. That was not tested.

## The last change, and the drift

The storm was played on the same three clusters at 0f33908 and, half an hour later, at e893127. Its median went from 39–45 ms to 47–49, and its p99 from 162–196 to 169–240. A normal day, which cuts few trunks, rose too, from 32–35 to 35–38,
while `kill` fell from 337–432 to 168–207. On one machine the best medians were 35.8 and 35.6. So I put the rise down to the hosts, but the two were not timed alternately. [earlier-runs.csv](earlier-runs.csv) has the runs that the docs no longer quote.

## The first release

These figures are of commits up to 88fc030, and most are single runs.

Seven 4-core AMD EPYC virtual machines held the controllers, in three sites with real delays, and others held the switches and readers.
Their virtual network took about 40% of each one's CPU, they were saturated in bursts, and their speed drifted by up to a half within an hour.

With no bursts, in 30 s runs at 4906b3f, p50 / p99 were 42 / 94 ms at 800 updates a second, 50 / 129 at 5,000, 267 / 1,075 at 10,000,
and 1,908 / 3,400 at 15,000.

### Faults and lies

Unless a row says otherwise, the leader and its successor are both at fault. Each cell gives p99, the worst 5 s
window's p99, and the longest gap between commits. Bold breaks the promise.

| Fault | One machine, 20 s, 514b939 to 4116ade | Separate machines, 30 s, 277f8ec to 4906b3f |
|---|---|---|
| None | 173 / 209 / 42 | 455 / 531 / 203 |
| `slow:2000`, the leader alone | 236 / 318 / 300 | 333 / 373 / 211 |
| `slow:2000` | 304 / 378 / 367 | 402 / 463 / 337 |
| `slow:2000`, starting in a burst | | 403 / 453 / 327 |
| `creep` | 218 / 255 / 51 | 410 / 510 / 118 |
| `censor` | 258 / 283 / 64 | 386 / 495 / 82 |
| `censor:one` | 194 / 215 / 34 | 328 / 400 / 108 |
| `equivocate` | 257 / 283 / 77 | 432 / 499 / 263 |
| `forge` | 371 / 409 / 150 | **927** / 1,217 / 467 |
| `replay` | 352 / 395 / 155 | **863** / 972 / 516 |
| `dark` | 167 / 182 / 39 | 414 / 480 / 104 |
| `mute`, c1 and c2 in dc1 | 236 / 250 / 37 | 490 / 623 / 470 |
| `mute` and `censor`, c1 and c4: two of some switches' homes | 233 / 276 / 67 | **562** / 635 / 324 |
| `bad-route` | 207 / 217 / 72 | 320 / 393 / 79 |
| `stale-read` | 178 / 192 / 28 | 313 / 394 / 36 |
| `flood` | 247 / 275 / 94 | 381 / 415 / 128 |
| `accuse` | 166 / 209 / 86 | **1,013** / 1,186 / 1,005 |
| Killed for 10 s | 199 / 214 / 164 | 482 / 664 / 254 |
| Paused for 10 s | 233 / 245 / 155 | 427 / 493 / 305 |
| Cut off for 10 s | 214 / 253 / 180 | 353 / 388 / 198 |
| One wiped, and one `bad-snapshot` | 192 / 216 / 179 | 400 / 460 / 191 |
| One forger, evicted and replaced | 301 / 340 / 89 | 440 / 501 / 155 |

`forge`, `replay` and `equivocate` ended with exactly the liars convicted, and no honest controller ever was.
With two controllers out, the slowest of the other five sets the pace, and they carry all the switches. The four
bold runs came before the last two changes to the leader's deadlines, and were not repeated on those machines;
[promises.md](runs/promises.md) has later runs there. The `replay` run there had no exports to check.

### Restarts

On separate machines, in the storm. Every receipt held.

| Drill | Result |
|---|---|
| Each of the seven wiped in turn | voting again in 2.8 to 4.5 s; p99 373 |
| Each rolled back in turn | voting again in 0.8 to 3.1 s; p99 **591** |
| Two killed for 10 s | voting again in 2.9 and 3.1 s |
| One wiped for 18 s, two `bad-snapshot` | it reached the right root in 2.7 s; with three faulty, writes waited for it |
| All seven killed at once, twenty times | commits resumed 0.9 to 1.5 s after each restart, and the backlog drained in 4 to 13 s |
| dc1 cut off for 4 s | stale in 487 ms, commits 184 ms after the heal, and the backlog drained in 1.6 s |

#### Thirty minutes

On separate machines at 1ae4722: six storms of 30 s, with about 680 updates a second between them, and 500 reads a
second. That made 2M updates, with p99 284 and 17 leader changes. Each controller's highest memory in each five
minutes stayed between 876 and 908 MiB, and its data folder under 220 MiB. The processes' peaks, the load and the final export included,
reached 1,073 MiB. The exports were not checked.

### More controllers

The reference network.

| Controllers | Runs | p50 (ms) | p99 (ms) | Worst window (ms) | Leader changes | CPU an update (µs) | Peak memory (MiB) | Load (s) |
|---|---|---|---|---|---|---|---|---|
| 4 | 5 | 45–59 | 238–333 | 269–373 | 0–1 | 285–311 | 921–1,000 | 15–17 |
| 7 | 4 | 48–57 | 256–310 | 296–349 | 0–4 | 274–283 | 960–985 | 15–17 |
| 13 | 3 | 67–72 | 328–417 | 445–456 | 1–3 | 280–284 | 961–970 | 19–20 |
| 31 | 1 | 85 | 1,622 | 1,735 | 3 | 265 | 844 | 42 |

A controller's CPU and memory do not grow with the cluster. The wait in a burst does, as a late report is copied to more homes
and peers. The run with 31 lasted 20 s and had no exports to check. Its controllers were placed 10+11+10, one of them on half
of an 8-core machine, and another started only just before the storm. The other runs are from before large clusters
[spread their hedges](../docs/design/switches.md#where-a-report-goes), which also affects 13.

### A larger network

Seven controllers. A switch has 15 links and 167 flows on average.

| Switches | Runs | p50 (ms) | p99 (ms) | Worst window (ms) | Leader changes | CPU an update (µs) | Peak memory (MiB) | Load (s) |
|---|---|---|---|---|---|---|---|---|
| 1,200 | 3 | 44–49 | 74–80 | 82–101 | 0 | 246–256 | 523–541 | 2–3 |
| 12,000 | 4 | 48–57 | 256–310 | 296–349 | 0–4 | 274–283 | 960–985 | 15–17 |
| 120,000 | 1 | 323 | 4,919 | 6,073 | 30 | 410 | 4,394 | 324 |

The largest run lasted 120 s and used `--shared-connections --switches-per-process 5000 --stagger 13s`, so its load time is
mostly that of its 24 waves. Booting all 120,000 switches at once has never been seen to finish. An update costs 1.46 times the
CPU that it does on the reference network, against a target of 1.5; one run cannot tell those apart. Of its 290,000 reads,
3,748 failed and 8,930 were stale. Checking its history took 23 GiB.

With each of 12,000 switches in a process of its own (`--switches-per-process 1`, 28 machines, one run at 86ab108), the load
took 37 s, p50 was 77 ms and p99 509 ms. The harness played events up to 482 ms late, which counts as latency.

### Reads and commands

At 120,000 switches, one pass on the separate machines at 88fc030 or before gave 10,800 bulk and 16,800 verified routes a second.
`Network` took 5.6 s, `AllFlows` 20 s, and `inspect`, `backup` and `restore` 8, 13 and 10 s. No other call took over 101 ms.

| Start-up | 48 switches | 12,000 | 120,000 |
|---|---|---|---|
| A founding controller is listening, s | 0.004 | 0.24 | 2.6 |
| One killed in a storm votes again, s from its restart | 0.12 | 0.80 | not measured |
