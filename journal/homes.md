# To how many homes does a report go?

**Superseded** for switches by [one-timer](one-timer.md).

One of a switch's f+1 homes is honest, so sending to all of them means that liars cost no time. But
then a report is three packets out and three receipts back, and on separate machines packets were the
scarce thing. I built three designs:

| Design | Commit |
|---|---|
| All: the report goes to every home, and each sends a receipt | 27cd52e |
| Quiet: it goes to every home, but only the favourite sends a receipt; after 70 ms the others are asked | 4c3deab |
| One: it goes to the favourite, and after 70 ms to the others | f413018 |

The favourite is the home that last gave the first receipt, which is usually the nearest.

## Figures

`cairn-lab drill` on 12 s of `meridian`, with one burst and `--rtt 10,20,25`. In the attack the leader
censors and c4 is paused. Each cell lists every run. The first pinned each controller to 3 cores, and
the others used `GOMAXPROCS=4`. No run had a violation.

| | Sends for 57,000 reports, healthy / attack | Gateway's share of the controllers' CPU, healthy | p99 healthy, ms | p99 under attack, ms |
|---|---|---|---|---|
| All | 169,000 / 171,000 | 13.0, 12.8% | 701, 384, 706 | 237, 524 |
| Quiet | 243,000 / 197,000 | 9.8, 12.0% | 351, 1,820, 568 | 326 |
| One | 69,000 / 77,000 | 6.2, 6.5% | 207, 190, 305 | 587, 255 |

The machine had 32 cores and a load average of 30 to 100 from other work. The sends and the CPU shares
are sound. The latencies are mostly that other work: All with the earlier writers gave 472, 259 and
173 ms. They do not rank the designs.

## Choice

One. It never sends more than All, and usually 0.4 times as much. I expected Quiet to be the safe
middle, since liars cannot delay its commits. But when receipts are late its hedge sends every report
twice more, so it costs most when there is least to spare.

The price is that a bad favourite adds up to 70 ms to a report. A silent one does so once, and then
loses its place. One that drops reports and still gives the first receipt keeps its place, and does so
every time. Under two bad leaders in a row the 70 ms usually passes during the stall. It adds to it
only when the leaders censor that one switch and are its favourite too, and that case has not been
drilled.

The wait is fixed. One that followed the measured latency would save packets in an overload, where
every hedge now fires, but a lying favourite could stretch it.

## Measured again on a quiet machine, and changed

One run each of 20 s of `meridian`, `--rtt 10,20,25`, on 32 cores with nothing else running, at c782535:

| | p50 / p99, ms | Cores per controller |
|---|---|---|
| One | 45.9 / 215 | 1.67 |
| All | 37.3 / 178 | 1.85 |

So the choice above, made on packet counts, cost latency. The likely cause: a favourite won its place
in one noisy race, during the load or a burst, and kept it however far away it was; and with all homes
the report and the receipt each take the quickest way. On separate machines whose virtual network was
saturated, single runs pointed the other way (p99 316 ms for One, 435 for All).

The first mend (ae4f918) let a favourite last one second from the race that it won, so that quiet
switches used all their homes. But a burst is 4,000 quiet switches, and on the separate machines its
one run had a p99 of 574 ms, against 378 for One just before. What is built now keeps the favourite and
sends every fourth report to all, which corrects a bad choice at half the packets of All.

## The stampede after a conviction

With two forgers on separate machines, p99 was 2,415 ms, though both were convicted within 100 ms. The
conviction was the cause. Every home told each of its 5,000 switches at once, ahead of the receipts in
the same queue, and then 10,000 new TLS connections arrived within two seconds. Five honest leaders
were deposed. Small drills had never shown it. Homes now tell 500 switches a second, and a switch that
still has a home takes up to 30 s to move.

## A home in every site, and the kernel's round trips

Splitting each update's wait into stages, from a drill's history, showed that 16% of reports outside bursts went to a
far home alone, at 10 to 30 ms more. I expected noisy races to be the cause. About 70% of those in the two small sites had
another: three neighbours in a ring of 3+2+2 leave one switch in seven with no home in dc2, and one in seven with none in
dc3. The key now picks one home in each site (e798150). A controller in a site of two has 6,000 connections, not 5,143.

To find the nearest I considered pings, timing the dial, and having receipts say how long the home held the report. The first
two are measured while a load saturates both ends, and the third is the home's own word. `TCP_INFO`'s shortest round trip
costs no packet and leaves out both programs' queues. The lab's delaying connection adds its delay to that figure. With it, the
races are needed only where it is unknown. A far home that wins a hedge shares the reports with the nearest until that one is
first again, so no timer decides when to go back.

One run each of 20 s of `meridian`, `--rtt 10,20,25`, with the leader in dc2 in both:

| | p50 / p99 outside bursts, ms | Sends for a report | Cores of the switches |
|---|---|---|---|
| Ring, races (88fc030) | 39.6 / 76 | 1.76 | 4.8 |
| One in each site, nearest | 34.2 / 59 | 1.25 | 3.5 |

## How long to wait for the nearest

At 70 ms nearly every report of a burst was sent twice more, at the moment when its receipt was due. One run each, two bursts
in each, on a machine with a load average of about 40:

| Wait | Reports hedged | p99 of each burst, ms | p99 from final at the home to a verified receipt, ms |
|---|---|---|---|
| 70 ms | 6,697 | 206, 101 | 79, 24 |
| 150 ms | 9 | 104, 124 | 12, 13 |

The wait is now 120 ms. That is 50 ms more for a lying or silent home, and a silent one gets it once for each switch.
I did not build a notice that says "I hold it": a liar sends it too, so it would only tell dead homes from the rest, at a
packet for each late report.

An overload needs more. A wait that follows the favourite's latency can be stretched by the favourite. But once a report has been
hedged an honest home holds it, so the time from the hedge to the first receipt is the cluster's own. `Patience` waits three
times that, after two such reports in a row. I thought that this would settle overloads. It did not: in the comparison with the peers
Cairn held 48,000 reports a second with a fixed 500 ms, and collapsed at 30,000 with `Patience`, because every switch triples
its load twice before it learns. So homes now also tell all their switches when the committed rate is far over the promise, and a
switch believes f+1 of them. The notice is withdrawn, not left to expire: one of the f+1 is honest and will do so. `Patience` stays
for machines that are slow within the promised rate, and for when a home is down.

The price shows under faults. Beside the peers, with two controllers paused, p99 was 180 ms with a wait of 120 and 113 with 45: each switch
whose nearest home is paused pays the wait once. Live homes could tell their switches that a peer is silent, which needs no trust
since it only causes a copy. That came later, and is below.

All homes against the nearest with a hedge, at 552f538, one run each, on a machine with a load average of 90 to 140. The attack is
c1 censoring and mute, and c4 paused:

| | Sends for a report | Cores of a controller | Cores of the switches | p50 / p99, ms |
|---|---|---|---|---|
| Nearest, healthy | 1.46 | 0.76-0.81 | 2.5 | 54 / 461 |
| All, healthy | 3.00 | 0.88-0.97 | 3.9 | 39 / 273 |
| Nearest, attack | 1.59 | 0.72-0.78 | 2.6 | 68 / 348 |
| All, attack | 3.01 | 0.74-0.87 | 3.2 | 69 / 307 |

The latencies favour all homes, but differ from run to run by more than that on such a machine, and the nearest alone had 33 / 118 when it
was quieter. They do not rank the designs. The nearest stays for its packets and CPU. In the attack runs the paused controller could not be
exported at the end, since it no longer held the version.

Measured again on a quiet machine at 0b81515, in storms of 20 s, one run each. The attack is c1 and c4 censoring and mute:

| | p50 / p99 healthy, ms | Under attack | Cores, healthy / attack |
|---|---|---|---|
| Nearest | 31.5 / 87 | 44.2 / 178 | 1.18 / 1.03 |
| All | 31.1 / 110 | 44.8 / 125 | 1.32 / 1.31 |

So each wins where it was expected to, by about the cost of the copies in a burst and of the hedge under attack. The nearest stays: it meets
both targets in these runs and all homes misses one, and its packets are a third as many.

## After a power cut

With all seven restarted, the backlog took seconds longer than the commits. The slowest reports had all been waiting for a
connection: each switch dialled its three homes at once, so 36,000 handshakes stood in queues that move at 1,200 a second for each
controller, and the last switch got its first when nearly all were done. The 8 s timer for resending, which fitted the range of 4 to 13 s
just as well, played no part in that run. A switch that has lost all its homes now dials one at a time, and the others at leisure
unless a report waits.

The gain is not shown. The one run before the change drained in 3.5 s; the four after it took 6 to 30 s, on a machine whose load
average was 100 to 200 and whose controllers kept turning stale. A run on a tenth of the network did show a cost: each silent home held
back the next dial for 2 s. The hold is now 1 s, and once only. On a quiet machine the drain then took 4.0 s, and 5.5 to 6.8 s with
two liars and services, so there is still no sign of a gain. And in a long schedule of crashes one report waited 1.1 s to reach its third home after
losing the other two, which fits a leisurely redial being hurried only after 400 ms. This change may be a loser. It was kept only because the case
that it is for, handshakes on small machines, could not be measured. It was removed later: see [the second look](#the-second-look-at-a-power-cut).

## News of a conviction

Homes told 500 switches a second, but any receipt brought the news too, unpaced. Its proof decodes the roster at both ends, and
was half of all proving at the homes in a drill with two forgers, so a burst soon after a conviction paid for it 4,000 times. It now comes only in
its turn, at 200 a second. Nothing waits for it, since a convicted home that drops reports loses its place like any other. Switches that
waited to dial also polled four times a second, and now sleep until their need changes.

## Word of a silent home

With the leader and its successor paused, p99 beside the peers was 183 ms, and the target about 100. Two switches in nine have one of those two as their nearest home.
Most report less than once a second, so for seconds a fifth of all reports paid the 120 ms.

| Design | Why not |
|---|---|
| A shorter wait | 45 ms gave 113, and copies every burst |
| The switch notices: TCP's acknowledgements | A paused process's kernel still sends them |
| The switch notices: an "I hold it" from the home | A packet more for each report of a burst, and each switch still waits once |
| The news rides on receipts | A switch whose nearest is silent gets no receipt until it has paid |
| Homes tell all their switches | Three times the messages of the next, in the middle of a change of leader |
| **Homes tell those that asked** | Chosen (ebbc882). Only this and the first were built. |

A switch names its nearest to its other two homes, once. A home tells it when that peer has been silent for as long as a leader may be. Each of four homes then has about 1,300 switches to tell, 64 at a
time, which is the most that a receipt waits behind. Two rules take the place of trust:

- The copy goes to the home that spoke, and to no other. So a liar can load only itself, and the nearest home still gets every report at once.
- The end of a silence has no packet of its own, and goes with the next receipt. So a peer that comes and goes cannot make an honest home send more than one notice for each copy that it gets.

The comparison's load generator had its own copy of the choice of homes, which made the winner of any hedge the favourite and never went back. It now drives the agent's `Chooser`.
`go run . --systems cairn --steps 0 --runs 1` in `lab/peers`, on a machine with a load average over 170:

| | Healthy p99 | Two paused: p50 / p99 / max |
|---|---|---|
| 66f5eca | 53.5 | 51.7 / 184.8 / 212 |
| With the word | 51.7 | 51.3 / 119.2 / 201 |
| b0e27b5, which also replaces a silent leader sooner; two runs | 45.7, 47.4 | 48.5 / 113.3 / 194 and 48.3 / 90.3 / 172 |

The worst hundredth of that trial is 80 ms of reports, and p99 is now the maximum less 80. So what is left is the one stall for the change of leader.

In the schedule of crashes the same change does little for p99. Four bursts meet a fault there, and each is 1.3% of the run. In a run at 2272094, on a starved machine, they were 56% of the reports over 170 ms. Their median report was
at a live home at once, waited 215 to 290 ms for its commit, and 14 to 27 for its receipt. The hedge fires for all of them meanwhile, and only adds work. I found no safe way for a switch to tell a stalled cluster from a lying home in less time than the hedge takes.

## The second look at a power cut

A handshake costs a controller about 0.5 ms, and the switch as much. In a profile, half is public-key work inside `crypto/tls`: X25519 26%, the switch's signature 18%, its own 8%. The exchange was already plain X25519,
and reading certificates did not show. Resuming sessions would need ticket keys that outlive a power cut, and would skip the proof of the switch's key. So I left the cost, and looked at the wait.

The 1,200 a second was not a limit of the cores, but the gateway's own pace. I could not get a quiet machine, so I first compared the policies in a model of the queues alone: the storm's own changes, refused dials, paced accepts and no limit on CPU. It gives
the time from the controllers' listening until the last switch with a backlog has a home, with commits taking 600 ms:

| Dialling | At 1,200 a second | Three times that for a controller's first 2,571 |
|---|---|---|
| One home first | 2.0 s | 0.7 s |
| All homes independently | 2.6 s | 1.1 s |
| The nearest often, the others seldom | 3.3 s | 2.1 s |

In the model the pace matters more than the order, and the order that I had expected to win, the last, loses. One home first is a little quicker in the model, but leaves switches with one home for up to 30 s. That was the report that took 1.1 s to reach its third home.
It is removed in 2272094. A report that has too few homes now hurries the others after 200 ms, not 400. In the schedule of crashes the slowest report then took 528 ms, and the slowest update 720. With real power cuts on the small network, where one had taken 1.2 s, it took 366.

The faster pace (6e52daf, and dc69604, which gave it up when handshakes lagged) did not survive the drills. These are 12 s of `meridian` with all seven killed at 6 s, in the order played, on a
machine with a load average of 45 to 80. The simulated switches ran up to 430 ms late.

| Dialling | Pace | Commits resume, s | Drained, s |
|---|---|---|---|
| Independently | faster | 1.66, 1.08, 0.97, 1.68 | 7.1, 4.6, 3.5, 4.7 |
| One home first | faster | 1.37 | 6.5 |
| One home first | 1,200 | 1.32, 1.06 | 6.1, 4.6 |

They rank nothing: the drain follows the machine's other work. But the histories show that the wait had only moved. Most reports now reached a home soon after it listened, and then waited about a second for their commits, for three
seconds on end. And on separate 4-core machines the faster pace deposed one to four honest leaders in the first second of a load. So I removed it.

The drain is short of CPU, and I had been wrong to blame the pace alone. In the run that drained in 3.5 s the restarted controllers used 93 s of it. Handshakes were 19%, and verifying reports 8%. Route searches were 28%, against 6% for all reads in a storm:
the readers' backlog is answered before the hub labels are built, on up to eight threads a controller on this machine. Having those searches take turns drained in 6.1 and 3.9 s, with no gain for the routes, and was not kept.

The switches' refused dials took nine cores while the controllers read their disks. That is the lab's cost more than a network's, but it slows the start that it measures. A dial that fails while a switch has no home now adds 400 ms to the next pause. The one run of that,
with independent dials at 1,200 a second (2744f28), resumed in 1.00 s and drained in 5.1 s, under a load average of 160 to 200. So the drain is not shown to be shorter than it was.
