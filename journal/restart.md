# Restarting quickly

## The problem

After all seven controllers were killed in a storm, commits resumed in 1.2 to 1.6 s, against a target of 1 s. In one such
drill two controllers' logs gave 1.0 and 1.2 s for reading the folder.

The folder that I measured with is from the end of that drill: a snapshot of 70 MB, and 3,600 blocks to replay, which is
close to the longest log. All figures are from a 32-core virtual machine that other work kept at a load of 100 or more. CPU
times are fairly steady there, and wall times are not.

Opening it took about 1.9 s of CPU, in steps that followed one another:

| Share | Work |
|---|---|
| 28% | editing and hashing the tree in the replay |
| 14% | deriving the links' costs from the snapshot, before the replay changed them |
| 14% | moving the heap to huge pages |
| 13% | decoding and hashing the snapshot |
| 8% | parsing reports |

I had expected the snapshot's hashing to lead. It was already on all cores, and an eighth of the work.

## Kept

- **Huge pages wait until the start is over.** Collapsing a heap that is growing fast took about 0.4 s of the kernel's time.
- **A replay hashes once.** Its comment had said so, but every 8,192 tasks it hashed what it had changed, and the next batch then
  had to copy the same nodes again.
- **Links are derived after the replay**, while the peers answer the probe, and with their far ends fetched in step. The replay no
  longer keeps them up to date, which was serial work. A view derives them on first use, so no caller can forget to.
- **The log is read while the snapshot is.** Reading and opening the log are now two calls, so nothing is written until the
  snapshot is known to be sound and this controller's. Blocks point into the segment's bytes and are not copied.
- **Keys are unpacked by the threads that parse.** Checking that a countersigner's key exists unpacked it, 12,000 times on one core.
- **Spare files are deleted during the replay.**
- **Peers connect while the folder is read.** My first version dialled before it had the folder's lock. A second process started by
  mistake would then have displaced the running one at its peers, which take a hang-up for a dead leader. It now dials only
  once it holds the controller's address.
- **A snapshot after half as many reports, unless they came in under 1,000 blocks.** Replay was over half of the slowest start. At
  first I rejected this for doubling what a normal day's snapshots write, but that is 1 MB a second, and the log's syncs write
  more. By the benchmark's costs it adds about 0.4% of a core to a storm, and nothing at the highest rates. No drill has measured
  it: the log was shorter than either limit at the moment of the kill.

Opening that folder on four cores, alternately, four runs each:

| | Before | After |
|---|---|---|
| Until the folder is open, ms | 824-1,213 | 479-586 |
| And the links derived | the same | 563-676 |
| CPU, s | 1.95-2.66 | 1.44-1.55 |
| Allocated, MiB | 392 | 322 |

From the fifth controller's start to the fifth's leave to vote, on a tenth of the network with round trips of 10, 20 and 25 ms
and starved cores, four runs each: 194 to 453 ms with the peers dialled after the folder, and 66 to 125 ms during it. At full
size one run of each could not tell them apart (171 and 182 ms), since four controllers also had blocks to fetch.

At full size and a load of 90 to 120, commits resumed after 955 and 987 ms without that last change, and 1,143 ms with it,
one run each. Reading the folder took 0.5 to 0.85 s in those runs. The drill before any change gave 1,223 ms at a load of 60.
Four later runs, at loads of 35 to 80 and with later changes to the agents, gave 1,255 to 1,624 ms. **So the target is missed on one
machine.** A profile of the whole drill over the 0.8 s after the restart says why. The machine was nine tenths busy. The simulated
switches used 7.6 s of CPU, mostly in dialling ports that were still closed, beside the controllers' 10.5 s. Decoding the snapshot
then cost each controller 0.55 s of CPU, against 0.22 alone, and a quarter of their time was page faults. With no switches, seven
copies of the longest log, on four threads each, opened in 0.47 to 0.73 s; one that shared its threads with builds took 0.9 to 1.4.

`BenchmarkCold/Start` reads a snapshot from memory and replays the longest log, on four cores: 0.30 s for the reference
network (112,000 reports), and 3.6 s for ten times it (717,000). A founding controller listened after 0.012 s with 48 switches,
0.12 to 0.17 s with 12,000, and 1.8 to 2.1 s with 120,000.

## Tried and dropped

| Idea | Result |
|---|---|
| No collection during the start | About 4% less CPU, within the noise of four pairs of runs. |
| Ask for 420 MiB of huge pages before loading | Page faults fell from 106,000 to 4,000, and the start took 1.2 to 1.5 s against 0.86 to 0.90. The host supplies each huge page slowly. |

## Thought through and not built

- **Keeping the derived links in the snapshot.** They are not under the root, so nothing would check them.

## What is left

About a sixth of the CPU is page faults, for 320 MiB of new heap. Decoding the plan takes about 65 ms on one core, and nothing
can be replayed before it. The rest is spread over four cores.

## The first seconds after a start

The repeated check missed promise 4 three times in the schedule of crashes, on 4-core machines: 611, 1,194 and 588 ms. The worst burst of each came two seconds
after a restart, as two other controllers were paused, so the restarted one's votes were needed. In the two runs whose logs I read it was writing a snapshot just then, which
took 1.6 and 2.0 s against the usual 0.3 to 0.5. The halved limit had made one due almost at once. Moves to huge pages had also been brought forward, to 2 s after a start.

Both now wait: the first snapshot after a start has the full limit, and the moves begin at 5 s. It still takes 1,200 handshakes a second meanwhile. The two runs since gave 418 and 490 ms, but one just before it gave 402, so
the gain is not shown.

## Chores that wait for a burst

So I built a gate (812dce4). While over 1,000 entries were pending, it held up new handshakes, the services' rounds and the writing of snapshots, for at most
700 ms at once and a quarter of the time. One run on separate 4-core machines took the variants in turn, with two controllers down, 1,000 services,
6,000 updates a second and a burst every 3 s. Each figure is the median wait in one burst, in ms.

| Variant | Bursts |
|---|---|
| No gate | 215, 245, 245, 245, 249, 275, 283, 287 |
| The gate | 201, 219, 222, 235, 244, 263, 279, 327 |
| And the third home gets its copy at 240 ms, not 120 | 198, 216, 218, 221, 236, 240, 262, 413 |
| And both get it at 400 ms | 183, 192, 201, 212, 224, 234, 248, 310 |

That is about 3% for the gate. The later copies gain 8 to 12% in all, but hand a lying home 120 or 280 ms more, so they were never candidates; they show how little the copies cost.
The schedule of crashes has the restarts that the gate was for. Played alternately on faster machines, without the checker, its p99 was 247 and 255 ms without the gate, and 240 and 265 with it.
I removed it (3aed575). The chores were not the cause: the stalls that I had seen were [the collector's](collector-threads.md).

## At the national size

The first vote came 2 to 8.5 s after a start in the national drills, against a target of 3. I expected the folder to be the cause, and was wrong. These are folders from the end of a national drill
(120,000 switches, 10M flows), opened alone on eight idle cores of a Xeon, with the files in the page cache. Each range is over three to five runs.

| Step | Wall time | CPU |
|---|--:|--:|
| Open a view of 318 MB in one layer, and replay 49,000 reports (one run) | 0.41 s | 1.3 s |
| Open one of 460 to 470 MB in layers, which is the most that there can be, and replay 35,000 | 0.75 to 0.95 s | 2.9 to 3.5 s |
| Make the founding view, after a wipe (one run) | 0.88 s | 1.3 s |
| Check the saved links; nothing waits for it | 0.44 to 0.60 s | the same |
| Make all keys' tables (one run) | 1.2 s | 1.4 s |
| Build the bounds for routes | 3.2 to 3.8 s | 1.6 to 2.2 s |

In the same drill, where seven controllers and all switches shared eleven cores, opening took 5.9 s. So the time went on waiting for a core, mostly behind the switches' new TLS sessions.
A mapped view could save half a second at best, and was not built. Writing the view whole more often would save up to 1.7 s of CPU at a start, and cost more than that in each minute of a storm.

What did change: the keys' tables and the first bounds are now built on one core while the controller catches up. Before, the first burst paid for the tables, and the bounds began up to a second after the first vote.

## Fetching while replaying

On separate machines catching up took 1.1 to 2.3 s, as long as opening the folder. A follower asked for 2 MiB of blocks, replayed them, and only then asked for more. It now asks for the next run as it begins to replay one.
On a simulated clock, ten runs that take 50 ms to come and 50 to replay are done in under 0.6 s, where they needed 1.

**The real gain is not shown.** Six restarts after the change caught up in 1.1 to 1.6 s, and five before it in 1.1 to 2.3. Those machines' tunnels carry a few hundred Mbit/s, and the gap is about 20 MB, so the transfer may be the limit there.

## With 200,000 services

The view is then 590 MB, in a file of up to 950. On one 32-core machine, in the storm, opening took 2.5 to 4.1 s and catching up 1.1 to 2.6. With priority over all else, on nine threads, the folder opened in 1.8 s:
0.6 for the tree, 0.65 on one core for the plan and the switches' positions, 0.1 to read the log and 0.43 to replay it. Decoding the plan beside the later layers would save about half a second, and was not built.

A restarted controller made 64 to 76 collections in its first 12 to 22 s, since its heap grew from nothing by a quarter at a time. The heap may now grow to near the arena's size at once, for 30 s.
In the next drill that made 26 to 38, with no more memory at the peak. The first vote came after 3.5 to 6.5 s against 4.8 to 6.8, but that is one run each, and the lab's threads had changed too.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Starting

A controller reads its snapshot and its log at once, on all its cores, and connects to its peers meanwhile. It checks
every byte of the snapshot against the root, and the replayed log against the last committed block's. It votes once a
quorum, itself included, has confirmed that its disk is current. The time grows with the view and with the log since the
last snapshot.

```sh
cairn-lab drill net --out out --keep
lab/bench/timing/starts net out/run 4    # a founding start, and a restart of all, on 4 cores each
```

## Details at 0dd39ee7

### The phases of a start

A controller probes its peers and fetches missed blocks while it reads its folder, so an answer still counts if that peer has failed since.

| Phase | The controller | Until |
|---|---|---|
| probing | asks its peers for their term, prepare certificate and certificate, and for its own newest vote | four peers with their own memory have answered, five peers in all after a reboot, and the rest have too or have had 100 ms more |
| catching up | fetches certified blocks, or pieces of a certified view | it is current, and a fetched view is on its disk |
| rejoining | has lost its promises: its disk is empty, damaged, restored, or older than its watermark or a vote that somebody shows | it has caught up, and the others have committed its request for a new incarnation |
| voting | takes part; it resigns if it leads the term that it woke in, and prepares no rival of the prepare certificate that it woke with | |
| halted | has seen the log fork or its recovery order void, or is sealed for an order, and only answers reads, tagged stale | a recovery |
