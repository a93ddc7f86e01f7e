# Separate machines

## The open questions at the national size

One machine of 32 cores cannot answer these. The national drill fills it, its memory does not hold half an hour of the storm, and it has no power to cut.

1. **Does the national storm last 30 minutes,** with its services and a fault at nearly every burst? Do the controllers' memory, disks and tables stay bounded? [The only try](national-marathon.md) ended after 14 minutes, and had no services.
2. **Is any receipt lost when machines really lose power,** all seven at once too, or a whole site? And what does an MTU of 1,500 cost?
3. **Which faults keep promise 4 at this size?** Pauses, cuts, a rolling restart, most lies and a wiped disk have never been played at it. The others were played once, each on another commit.

The smallest cluster for one drill is [13 machines of 8 cores](where-the-time-goes.md#set-up). The long storm needs a small fourteenth to follow its record.
A drill takes 7 to 9 minutes, and there are about 14 kinds, so a second set of 13 plays beside the first.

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
