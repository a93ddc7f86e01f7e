# What the lab costs

## The problem

The controller was about to become four times cheaper, and the lab had to offer 120,000 reports a second from three hosts of 8 cores.
At 20,000 a second its switches took 9.7 cores there, which is 460 µs a report, and played an event up to 198 ms late. A 20 s drill
took two minutes, most of it in founding, exporting and checking. At ten times the network the export and the check ran out of 32 GiB.

All figures are single runs on virtual machines whose hosts were busy. Signing took 17 µs there, against 5.5 µs on a quiet core, so
trust the ratios.

## The switches

### What the profile said

Of the 460 µs, signing and verifying were 90, Go's scheduler 80, sockets 75, allocation 46, certificates 23 and proofs 17. The signatures and
certificates became cheaper for other reasons. The surprise was allocation: a report makes only a few kilobytes of garbage. The time was in
clearing memory, and the heap had not been collected once during the run, so we took it for the cost of touching new pages in a virtual machine.

### What was tried

The same controllers, offered 30,000 updates a second for 10 s:

| Switches | p50 / p99, ms | Harness's cores | Lag p99 / max, ms |
|---|---|---|---|
| 1,000 a process, so four processes a host | 142 / 1,883 | 12.6 | 974 / 1,618 |
| That, with huge pages, and stacks that never shrink | 144 / 958 | 10.9 | 86 / 253 |
| That, with 250 a process | 254 / 795 | 13.2 | 122 / 416 |
| That, with 4,000 a process, so one a host | 84 / 188 | 9.0 | 6 / 22 |

The first row's clocks were 3.7 ms apart, which is too much to quote it for anything else. Huge pages and stacks were not timed apart.

The size of 1,000 had been chosen to keep each heap's pauses short. That was the wrong guess, and an expensive one: nine tenths of the p99 in
the first row belonged to the harness. Our reading is that four runtimes of eight threads take cores from each other while holding locks, and
each spins looking for work. So figures from separate machines that were taken with the old size overstate the tail, and a fair comparison with an older
build plays it with `+processes-of-4000`.

One thread in each of eight processes was considered and not built. It has no scheduler cost at all, but a burst falls on neighbouring switches,
and one thread would take 30 ms over its share.

Three more changes followed. The controllers changed between those runs, so none has a figure of its own.

- **Turns on a shared queue** (`agent.Config.Schedule`). The aim was warm stacks. What it really gave was an honest lag. Before, lag ended when the
  event was handed to the agent, and so left out the wait for a core.
- **The worker plays the event.** One goroutine that changed every device spent 10 µs a step on cold memory, which is half a thread at the target.
  It now only queues the device. This also removed a false lag: two storms in a row showed a maximum of exactly 584 ms. We put it down to an event that was
  taken by a turn already under way, and was then counted at the switch's next one.
- **Getting ready.** Before time 0 the switches wait for their spare homes, and the process collects its garbage and has the kernel supply
  the pages that it will grow into.

Events are played at most every 250 µs. The wait counts as lag and as latency.

### Where it stands

The controllers of the day could not certify 60,000 reports a second, and switches that wait merge their updates, so the whole rate could not be offered as reports. We played
one host's third of it instead, by keeping only the events within one site:

| One host's share of | Reports a second | Updates a report | Switches' cores | Lag p50 / p99 / max, ms |
|---|---|---|---|---|
| 60,000 | 19,300 | 1.02 | 3.9 | 0.5 / 7.6 / 22 |
| 120,000 | 10,700 | 3.51 | 5.7 | 30 / 205 / 616 |

So a report costs 200 µs, down from 460, and 60,000 a second take half of three hosts. **The target of 120,000 on three hosts is missed.** In the second row the cluster fell behind, so it
does not show the harness's limit, but 40,000 reports at 200 µs would need all eight cores. That rate needs two hosts in each site, with `+processes-of-2000`.

What is left is the agent's real work: about 1.6 signatures, 0.6 verifications, a proof, a write and a read for each report, all on memory that
is cold. Signing beforehand, as `lab/peers` does, would remove much of it, but then the drill would not run the agent.

The recorder inside a controller is 1% of its CPU at 22,000 reports a second, so it was left alone. The readers take 0.4 to 0.9 of a core in all, nearly all in the public client.

### 40,000 switches in a process

The first try at ten times the network ran its hosts out of memory. A trial on one machine showed 7.4 GB of live heap and rising, and we estimate 4 GB of stacks that TLS handshakes had
grown and that we had forbidden to shrink. The connections' watchdogs also started a goroutine for each look, four times a second for each of 120,000 streams, with a quarter of the CPU
in them and their timers. Stacks now shrink where connections are shared, and a stream that is no socket is looked at every 2 s, since there is only silence to see.

## The check

It held every record decoded, each flow in two maps, and then in a third for each comparison.

- **Records stay in their files.** They are mapped, and decoded for each use. Sharing equal votes between the decoded certificates was the other way, but its estimate for half
  an hour was still 5 GB for the votes alone.
- **No flow tables.** Routes do not depend on flows, so the model only lists each switch's reports about them, and plays that list when a root or a comparison needs it. That is three
  times the decoding, but on all cores and with nothing kept.
- **A root is built switch by switch.** A switch with more than a page of facts has a subtree of its own, so it can be replaced by its hash before the rest is sorted.
- **Searches were the largest item**, which we had not guessed: signatures were. A radix heap replaced `container/heap`, and costs lie in the order in which a search reads them.
- Signatures are still checked by the library alone. The controllers' own verifier would be five times quicker, and no second opinion.

On one history of 246,000 reports, every count of what was checked stayed the same. The old checker took 133 s of CPU and 3.7 GB. The new one, before its costs were reordered, took 66 s and
1.9 GB together with the measuring.

Two larger records, made by the checker's tests and checked on six threads:

| Record | Reports | History | Time | CPU | Peak memory |
|---|---|---|---|---|---|
| 300 s of the reference storm | 1.7 million | 2.0 GB | 48 s | 146 s | 5.4 GB |
| Ten times the network, and 5 s of storm | 2.1 million | 1.8 GB | 108 s | 390 s | 20 GB |

Peak memory includes the mapped history. Half an hour was not checked. Six times the first row suggests 10 GB of live heap, and 12 GB of history that the kernel may drop.

## The rest of a drill's time

| Step, on an 8-core judge | Before, s | After, s | How |
|---|---|---|---|
| Generating and founding | 11 | 1 to 3 | done while the drill before is checked |
| Load | 29 | 13 to 22 | the schedule starts when the switches are ready, and not after a fixed time |
| Export | 19 | 10 | fewer collections, huge pages, and the switches have stopped |
| Gathering and checking | 35 | 16 | as above |

Half of the export is decoding and printing the same flows seven times. Comparing the other controllers' proved bytes with the first one's would save about 4 s. It was not built, since it needs a raw
read in the public client that nobody else wants.
