# Where a healthy cluster's time goes

## The problem

On 4-core virtual machines the storm's median was 45 to 52 ms, where the round trips allow 21, and a controller used 1.3 cores for work that
comes to about 0.2 if counted by the report. The profile was flat. So I counted packets and followed reports instead.

All runs are on separate machines unless they say otherwise. Two runs of one build differ by up to 10 ms at the median, and a host is sometimes
slow for many minutes. So settings were compared within one run: a build that was never committed changed its setting every 0.6 to 2 s by the wall clock.

## The census

One controller of the middle site, each second of a storm at 6be6b53:

| What | Count | From |
|---|---|---|
| Blocks; own batches | 200; 230 | the history |
| Packets in, and as many out | 8,000 | the interface's counters |
| Of those, messages to or from peers | about 4,000 | counted from the blocks and batches |
| Syncs | 380 | the disk's counters |
| Signatures made; controllers' signatures checked | 920; 1,750 | counted from the blocks and batches |
| Context switches in the process; of those, the runtime's monitor | 11,000; 3,200 | `perf stat`, on one machine |
| Context switches in the whole machine | 60,000 to 75,000 | the kernel. A sync takes 15, and most of the rest are the tunnel's. |

The tunnel took 0.9 of a core beside the controller's 1.1.

## The stages

The history already held each report's signing, batch, cut, votes and receipt, so `lab/bench/stages` needed no new records. These are mean waits in ms of
the reports near the median, outside bursts. Such a report is from the middle site, for which the wire needs 20 ms.

| Until it is | Wire | Normal day, 6be6b53 | Storm, 6be6b53 | Storm, with fewer packets |
|---|---|---|---|---|
| batched | 0 | 2.2 | 3.0 | 2.6 |
| cut | 5 | 7.6 | 9.3 | 7.7 |
| prepared by five | 5 | 6.5 | 8.7 | 7.8 |
| locked at five | 5 | 8.0 | 10.3 | 8.8 |
| final at its home | 5 | 7.6 | 10.7 | 8.6 |
| verified by its switch | 0 | 1.7 | 2.0 | 1.6 |
| **All** | **20** | **33.7** | **44.0** | **37.1** |

Timers in the controller showed how little of that is its own. At the median a sync waited 0.06 ms for the writer and took 0.7, and its vote was on the
last socket 0.16 ms later. The rest of a round's 3 ms is the tunnel, which takes 1 to 1.5 ms even within a site, and waiting for the slowest of five machines.
So about 33 ms is the floor of this protocol on these machines: 20 of wire, 7 of tunnel, 3.5 of gathering, 2 of syncs and 1 of applying.

## Fewer packets

- **Connections carry both directions.** Each controller used to send only on connections that it had dialled, so TCP acknowledged its votes with packets of their
  own. Now the earlier member of a pair dials the channel for votes, and the later one the channel for bulk. Each still dials once, so each still learns that it cannot reach
  the other, meets a mismatched release, and can introduce itself. Heartbeats became empty frames.
- **A short batch goes at once only to the leader.** Nobody else is waiting for it, since the leader encloses it. The others get it with the owner's next vote. That adds
  an interval to the worst delay under a censoring leader.

Played in turn, one run each, they took the storm's median from 45.4 to 38.9 ms and the busiest controller from 1.31 to 1.23 cores. The p99 stayed at 112. A second pair on slower hosts, with
other changes in the newer build too, gave 51.7 and 43.7 ms, and 1.30 and 1.21 cores. Within a run, the second change
by itself gave 43.6 against 47.4 ms once, and nothing in another run in which one host was slow.

I had reckoned on one bare acknowledgement for every message, and so on losing over half of the packets. The interface showed 5,900 a second in place of 8,000.

The first version let a long batch overtake the short ones that were being withheld. That is harmless, as acks follow the lane's order, but the simulator and the checker take the order of sending
for the lane's, and both objected. Withheld batches now leave first.

## Switches that had settled on a far home

On a normal day the slowest hundredth spent 11 ms before their batch and 10 after their commit, where the median spent 2 and 2. That is the wire to another site and back. I had expected
the tail to be stalls, or rebooted switches, as an [earlier entry](separate-machines.md#a-shorter-interval-on-a-normal-day) says. Listing the reports one by one showed switches of the first site that sent
to the third and to nobody else, again and again. There were two causes.

- **A distance that was measured only in the boot.** The tunnel's queues then made even a local round trip look like 7 ms or more. A home that looked farther than the favourite got nothing, and so was never measured again.
  I saw the inflated distances, but inferred that some passed 20 ms from the switches' behaviour. A switch with no home within 4 ms now asks the others a question five times in its first minute or so.
- **An old word of silence.** A switch hears that a home is back only with its next receipt, which on a normal day is 15 s away. Until then it gave that home no copy. The word now keeps copies away only for 3 s after a receipt.

Racing the first calm report to all homes would also have measured them, but it would triple the first burst after a boot. Telling every switch when a home is back would let a peer that comes and goes cost 12,000 packets each time.

Afterwards no report in a sample of the slowest 2.5% had gone only to a far home. The p99 from signing to receipt was 56 ms against 57 all the same. One of the far site's machines was slow in that run, so the gain at the p99 has not been shown. What is left of the tail is
that site's ordinary reports, whose median is 43 ms.

## A burst

A workload with a burst every 1.3 s gave enough of them to average. The storm's p99 is the 88th percentile of its bursts, so the table gives that, in ms from when a tenth of the burst was signed. It is the mean of 8 bursts.

| Signed | Read | In the loop | Batched | Cut | Prepared | Locked | Final | Receipt written | Verified |
|---|---|---|---|---|---|---|---|---|---|
| 16.5 | 23.4 | 24.7 | 30.4 | 51.8 | 65.7 | 77.3 | 91.4 | 95.9 | 105.8 |

One report from the far site takes 47 ms in the same run. The simulated switches need 16 ms to sign and send a burst, which falls mostly on one or two of their machines, and the tunnel needs 7 to bring it in and 10 to take the receipts out. That makes 77 before
any controller has done any extra work, so **the target of 75 ms cannot be met on these machines.** The other 29 ms are spread over six steps, with no step above 8.

| Tried, in turn within a run | 88th percentile, ms | Verdict |
|---|---|---|
| As it is | 105.8; in another run, with a slow host, 131.5 | One burst differs from the next by 10 to 18, so a mean is good to about 5. |
| Cut as soon as a quarter of a block is due, and ack twice as often | 100.7 | Within the noise, and by arithmetic worth 2 to 3 ms. Such cuts cost tokens, so it needs a rule that keeps liars from draining them. Not kept. |
| Four writers of receipts in place of two | 118.5 | No gain. |
| One verifying worker of each kind in place of four | 141.8 against 131.5 | Worse. |
| Switches delay TCP's acknowledgement of a receipt | 125.2 against 131.5 | Within the noise. |
| The leader names long batches without their acks | not built | Only the first site would gain, since the others' batches are due at the leader within a local hop of arriving. That site's reports are the quickest anyway. |

The simulated switches' 16 ms are a signature and a write for each report, on cold memory. Signing beforehand would remove half, but the drill would no longer run the agent.

## The cost of a block

Cores are the median of two-second or shorter periods, and the waits are the median and the p99 in ms from signing to receipt, without bursts. The second run had a slow host in the quickest quorum.

| Setting | First run: cores; waits | Second run: cores; waits |
|---|---|---|
| As it is: an interval of 4.9 ms | 1.11; 43.6 / 69 | 1.09; 50.9 / 94 |
| 7 ms | 1.06; 45.5 / 72 | 1.03; 51.5 / 84 |
| 10 ms | 0.94; 41.9 / 62 | 0.92; 58.9 / 93 |
| Batches 4 ms apart in place of 2.1 | 1.08; 46.1 / 66 | |
| A commit vote waits for the next prepare vote's sync and packet | | 1.06; 51.0 / 84 |
| Each report gets a turn at once | 1.16; 45.1 / 70 | |
| No syncs at all, as a bound | 1.05; 39.4 / 58 | |

In the second run the 10 ms setting was near the most batches that a cut may enclose, which probably explains its median. The first run had only four periods of each setting, and they differ by 2 ms or more by chance.

So a block costs about 1.5 ms of CPU, and all 200 cost 0.3 of a core. **Even with no blocks at all the busiest controller would miss 0.75 core.** I had thought that they were most of the fixed cost. The rest is reads and the
upkeep of routes, the reports themselves at about twice their cost at a high rate, and waking up. Everything runs on cold caches: a signature that takes 9 µs in a benchmark takes 25 to 35 here. The interval stays, since the median is nearer its target than the CPU is.

A third run changed the runtime's side, and gives the mean of the seven controllers:

| Setting | Cores | Waits |
|---|---|---|
| As it is | 1.05 | 41.8 / 62 |
| Peers' sockets read without telling the scheduler, so as not to wake its monitor | 1.06 | 42.2 / 60 |
| That, with an interval of 7 ms | 0.96 | 42.6 / 60 |
| `GOMAXPROCS=2` | 1.03 | 45.2 / 82 |
| `GOMAXPROCS=8` | 1.13 | 42.5 / 66 |

I had expected 3 to 5% from the raw reads. The monitor is woken by every sync anyway. An interval of 7 ms is the one real trade: in three runs it saved 5 to 9% of the CPU, for 0.6 to 1.9 ms at the median.

At 40,000 reports a second, parsing and the loop took 5.2 µs a report (target 2.7), and the peers' sockets with the controllers' signatures 3.1 (target 2). Parsing is 1.2 of the first, and nothing else in it is
over 0.3: most items are one cache miss in a table by switch. The second is 0.9 for writing, 0.9 for reading and 0.9 for weighing and decoding.

`O_DIRECT` and `O_DSYNC` were tried once more, on these machines' disks. All four combinations took 0.3 to 0.5 ms and 15 context switches.

## One sync in place of two

Both syncs together are worth about 4 ms. I found no safe way to drop either.

- **The prepare vote's.** A controller could reserve heights on disk, and sit them out after a restart. But a lock would no longer show that three honest controllers have stored its block. After a power cut of all, a liar could
  show a lock whose block nobody holds, and no later term could open.
- **The commit vote's.** A restarted controller would know only that it had prepared the block, which it cannot prove to the next leader. One such word in five handovers is too little to act on.

## Not measured

These machines' packets hold 60,000 bytes. With 1,500 bytes and CUBIC, the bulk connection's window shrinks between bursts, and a home's share of one, about 170 KB for each peer, might
take several round trips to leave. If a real network shows that, try `net.ipv4.tcp_slow_start_after_idle=0` first.
