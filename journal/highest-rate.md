# What limits the rate

The first section is the present state. The rest is from before lanes, and [rate-with-lanes.md](rate-with-lanes.md) came between.

## With datagrams and source routes

The target is 100,000 reports a second. After all seven controllers crash at the national size, the backlog drains at no more than 35,600 a second, and each uses about 4.3 of its 8 cores.

### Where a report's CPU goes

These are means of the seven controllers' profiles, each sample put under the first stage that its stack shows. The national columns are one run each, on separate machines, with 200,000 services.
The storm had two slow liars, and 506,000 reports in 30 s. The restart is the 18.5 s from the processes' start, with 392,000 reports, so it covers more than the drain.

| µs a report | Floor | National storm | National restart |
|---|--:|--:|--:|
| Switches' signatures | 6.4 | 6.6 | 5.9 |
| Applying and hashing | 5.4 | 13.2 | 14.2 |
| Parsing | 1.3 | 2.0 | 2.0 |
| Switches' messages in: sockets, copies, standbys, polls | 1 | 10.2 | 19.1 |
| Receipts | 1.3 | 5.3 | 8.8 |
| Logs and checkpoints | 1.5 with the next | 6.4 | 5.9 |
| Collecting garbage | | 9.6 | 14.8 |
| **What grows with the reports** | **17** | **53** | **71** |
| Peers' messages, the replica and the loop | | 25.0 | 14.9 |
| Deriving the services' paths | | 32.9 | 28.8 |
| 2,000 reads a second | | 6.8 | 6.0 |
| Starting: the view, the keys' tables, the index of services | | | 22.2 |
| Go's scheduler, the lab's recorder and the rest | | 6.1 | 8.3 |
| **All** | | **124** | **151** |

So dividing a controller's CPU by its reports overstates a report's cost by more than twice. Of the floor's parts, only the signatures are at it.

### What bounds it

The first step below has since been taken: [socket-queues](socket-queues.md) has what it found, and replaces this section.

**Nothing in the controllers' profiles bounds the drain.** Half of their cores were idle, and no serial stage was near a core over the whole profile: the turns took 0.29, making blocks 0.17 on its own thread,
and the gateway's timer 0.11. A profile has no time axis, so a stage that was full for two seconds would not show.

The wait came before the lanes. In the burst 1.2 s after commits resumed, half of the reports were batched after 1,093 ms, and had their receipts 550 ms later. Three things were seen in those seconds, and were not told apart:

- The simulated switches were late themselves, by 819 ms at p99 and 3.4 s at most. They used up to 25 cores, against 5 in the storm.
- They sent up to 152,000 reports a second, for 25,000 to 35,000 that were batched. Controllers refused 43,900 in the second in which they opened, and 2,000 to 12,000 in each of the next five.
- The controllers were still starting, which cost each 8.7 core-seconds.

No controller entered a surge during the drain, so it ran with the storm's short tick and small blocks.

**On one machine it is CPU, and first the signatures.** This is `gen peak --seconds 10 --rate 60000 --seed 731` and a profiled drill, on a quiet 32-core machine, in turn with and without the three cuts of garbage below.
Every update was certified, about two to a report. The drill judged none of the six runs for speed, since the machine was starved: the controllers took 18 cores and the switches 10.

| | Reports a second | p99, ms | Of a controller's 25 core-seconds: signatures | Applying | Collecting |
|---|---|---|---|---|---|
| 22ec371a | 24,000; 31,300; 26,200 | 2,148; 1,638; 2,078 | 8.0; 9.1; 8.5 | 4.3; 4.7; 4.4 | 0.69; 0.67; 0.77 |
| With the cuts | 27,700; 25,700; 27,700 | 2,111; 2,081; 1,926 | 8.4; 8.5; 8.8 | 4.3; 4.5; 4.5 | 0.81; 0.66; 0.63 |

So the cuts gain nothing that shows there. Signatures cost about 30 µs a report, five times the national runs' figure. I take it that this machine [lacks AVX-512](signatures-without-avx512.md), but did not look.
Next came the deriver, at 2.2 core-seconds **with no services at all**, the switches' messages at 2.1, and receipts at 1.6. The turns took a fifth of a core. The highest steady rate was not searched for, and needs separate machines.

### What to try, best first

The gains are computed from the tables. None was measured.

| Change | What it should gain |
|---|---|
| 1. Log, five times a second, each home's room and queue, its refusals by reason, and the wall time of making blocks. Play the drain with more machines for the switches. | It tells a window from the instrument. Such a log found every cause in [rate-with-lanes.md](rate-with-lanes.md), where profiles found none. |
| 2. Send fewer copies of a report while homes are refusing, and drop a copy before its message is decoded. | Messages in and receipts cost 28 µs after a restart, 15 in the storm, and 2.3 at the floor. The switches gain too. |
| 3. Apply in fewer, larger blocks under load, and hash one block while the next is applied. | Up to 8 µs. Making blocks takes 8 to 11 µs a report on its own thread and also waits for its helpers, so as it is it cannot pass 90,000 to 125,000 a second. |
| 4. Cut garbage, by the list below. | Up to 8 µs, and the [stalls](one-wake-for-each-event.md#the-stalls-in-a-burst). A collection costs what the live heap does, so fewer pointers in the index of services should help as much. |
| 5. Let the deriver rest while the plan has no services. | 9% of a controller at the reference size under load. The first service would then wait for the fabric to load. |
| 6. Build the index of services after the backlog, or keep it in the checkpoint. | 2.9 core-seconds and 540 MB of allocation after a start. Building it later delays repairs. |
| 7. Seal fewer answers to polls. | 0.5 core-seconds of X25519 after a start. |

### Garbage

One controller allocated 2.9 GB in the storm's 30 s, or 5,700 bytes a report. Three sources needed no design:

| Source | Share | Change | By itself |
|---|--:|---|---|
| A sample of the switches' old certificates is looked up in the kept blocks, and each look-up read a whole file into new memory | 10% | Only the blocks asked for are kept | `BenchmarkLookUp`, with blocks of 100 KiB: 4.1 MB to 0.5; 2.9, 2.1 and 2.7 ms to 0.8, 0.9 and 0.9 |
| The fabric's comparison of two views copied each change | 3% | `merkle.BorrowDiff` | `BenchmarkDiff`: 3,849 allocations to 5 |
| A turn's effects escaped to the heap | 2% | They are a field | `BenchmarkOrdering/normal`, with the other two, which it should hardly use: 15.7, 20.3 and 18.2 kB a report to 14.4, 15.2 and 14.3. CPU did not move. |

These are left:

| Source | Share | What it needs |
|---|--:|---|
| Decoding peers' messages | 14% | Half is the entries of short and enclosed batches, copied one by one. Skip a batch that is already held before decoding it. |
| The deriver's `ownBook` | 5% | It decodes every entry of a switch. |
| New versions of the routes' weights | 5% | A page is copied for one changed rank. |
| Receipts and replies | 5% | A buffer for each sender. |
| Opening and decoding switches' datagrams | 5% | Reports refer to their datagram, so only copies and probes could use a pool. |

## The problem

Beside CometBFT, Cairn held 22,500 reports a second against 35,000, and fell behind with 2.2 of its 3 cores busy. Nobody knew
why. The profile at 30,000 a second was no help: a third went on signatures, a fifth on switches' sockets, a sixth on the loop,
and nothing was spinning or blocked on a lock. So I changed one thing at a time, through settings that were never committed.

## Three causes, and none was a cost

Each row is one cluster of `lab/peers`, on a quiet 32-core machine with 3 cores a node, offered rising rates for 3 s each. Reports went
to one home, with a hedge of 500 ms. Cells are p50 / p99 in ms. One run each, on 88fc030 with larger batches of signatures.

| | 25,000/s | 32,000 | 40,000 | 48,000 |
|---|---|---|---|---|
| As it was | 278 / 522 | 248 / 627 | 543 / 1,490 | |
| Spare threads, and jobs at a lower priority | 71 / 216 | 86 / 284 | 331 / 745 | 505 / 1,590 |
| A window of 6 to 12 full blocks, not 1 to 6 | 71 / 144 | 90 / 226 | 169 / 380 | 456 / 1,171 |
| Both | 74 / 154 | 85 / 203 | 186 / 350 | 526 / 1,250 |
| Both, and hardly any escalation | 70 / 161 | 85 / 201 | 125 / 297 | 362 / 936 |
| The same without the lower priority | 68 / 121 | 78 / 175 | 143 / 288 | 305 / 858 |
| CometBFT | 108 / 189 | 138 / 272 | 468 / 1,019 | |

The first row also had the busiest host, so it looks worse than it was.

**The window fed on itself.** It shrank whenever a block took longer than the deadline. But a round was slow mostly because each of its
dozen hand-offs waited behind a job of 5 to 10 ms, and a smaller window does not shorten that. At its floor it carried 1,260 reports in a
round of 150 ms. Those were the idle cores.

**Go's scheduler has no priorities**, and looks at the sockets only every 10 ms while all its processors are busy. With more threads than
cores it is the kernel that shares them, and it favours a thread that has just woken. I expected a lower priority for the jobs' threads to
be the larger part of that. It was worth nothing, and was not kept. `internal/cores` is what remains.

**Copies.** A report that took over 70 ms went to two more homes, and was escalated to six peers. [homes.md](homes.md) and
[escalation.md](escalation.md) have what became of those. With the window mended, Cairn all but held 48,000 a second (p99 516) with a fixed long hedge,
and collapsed at 30,000 with the agent's real rule.

## The window, twice more

A window of four blocks that aimed at two deadlines failed the simulator's test of slow disks. There one sync takes a whole window, so
blocks become final in lumps; the voters stop counting a leader as busy two deadlines after its last proposal, which was just before the lump
arrived. Doubling the window only while busy failed in the same way. I landed that by mistake, through a pipe that hid the test's status,
and mended it two minutes later.

What is built: a busy leader aims at one and a half deadlines, and opens the window to a whole burst at once only if recent rounds were
quick. A full block is half the largest allowed, so that the leader, the voters and the homes each have one to work on.

A leader used to verify every 2 ms and cut a block every 5, out of step. It now verifies once and cuts at once. Batches of signatures also
wait while all workers are busy, so they grow when it matters. Neither was measured apart.

## Verifying each report on three controllers, not seven

That left signatures as the largest cost, at about 22 of 54 µs a report. One of any f+1 controllers is honest, so three checks are enough.

| Design | Why not, or result |
|---|---|
| A voter skips the check once f+1 have voted | By then it has done the work, unless it waits. It does nothing for the leader, which is the bottleneck. Not built. |
| The leader trusts a home's signed batch, and blocks carry that signature | One bad home then ends a term, and the formats of blocks and proofs change. Not built. |
| Skipping four sevenths of the checks, with no protocol, to find the ceiling | 48,000/s at 125 / 352, and 56,000 at 304 / 738. So at most about a fifth more. |
| A home sends a large batch to f partners too; each tells all what it has verified; nobody waits for that | Built: 1cef822. |

The last, against the commit before it, alternately. Three clusters each; the host's noise shows in the spread.

| p99, ms | 40,000/s | 48,000 | 56,000 |
|---|---|---|---|
| Every controller verifies | lost at 30,000; 206; 1,087 | 348 | 685 |
| Shared | 413; 193; 557 | 273; 237; 369 | 1,311; 421; 1,207 |

In the reference storm the p99 was 115 against 113 ms, and with 3 cores a node 126 against 159, one run each. So it was better, by
about an eighth in rate in the one pair that the host left alone. The leader still verified nearly everything, since its partners' word came no sooner than the
reports did.

I removed it (dc2c01d). It met no target that was missed without it. And it changes what happens past the promise: three liars could commit a
forged report, and get an honest leader convicted, where now that takes five. For a carrier whose storm is a tenth of this rate, that is a bad trade.

## Why not twice CometBFT

CometBFT runs Cairn's own checks and view, so it gained from the same work: the cheaper view, the spare threads and the nearest home took it
from about 35,000 to 48,000 a second in single trials of 3 s. In the full comparison, with trials of 8 s, it held 37,500 and Cairn 35,640. Both then spend most of their time in the same code. Twice its rate is 30 to 40 µs a report on three cores, and
signatures, parsing and applying take about 30 before a socket is read. Shared checks are the only design that Cairn can use and CometBFT cannot, and
their ceiling is a fifth. A faster library would help both alike.

## The stalls

In the first full comparison Cairn lost rates with a median under 200 ms and a p99 near 600, once at only 20,000 a second. I had three
suspects: copies, the first touch of a growing heap, and the host. I printed the slowest report of each quarter second, and the leader's
queues five times a second. All figures below are from `lab/peers` on a 32-core machine that ran nothing else, with 3 cores a node: two trials of
4 to 6 s on each new cluster, three clusters for each variant. The first trial is the one in which the heap grows.

**Moving to huge pages** was 9% of all CPU in a first trial: over a second on each node, in moves that stop whoever touches the page. I had
taken it for a cost of start-up only. But a heap grows again whenever the rate steps up.

| p99 of the first trial, ms | 48,000/s | 44,000/s, with a hedge of 1 s |
|---|---|---|
| Moved at once | 5,387; 6,005; 3,038 | 1,026; 625; 499 |
| No huge pages | 2,675; 2,729; 3,827 | |
| Moved for a fifth of the time (kept) | | 410; 433; 466 |

I wanted to delete the whole thing. But without huge pages the reference storm took 1.44 to 1.46 cores, against 1.27 to 1.38.

**A voter that fell behind stayed behind.** Only five votes are needed, so nothing slows the leader for the slowest two, and their switches'
receipts are a seventh of the total. A block that arrived with its certificate was spared its signatures, but one whose certificate came a moment
later was verified to the end, even after it had been applied. Now the certificate clears the queue. At 46,000 a second, of twelve trials each, the
p99 was within 500 ms in 7 before and 8 after, and the worst went from 3,609 to 1,007. That is little evidence; the reasoning is better than the figures.

**Idle cores beside a queue.** At 50,000 a second the leader had 10,000 to 25,000 reports waiting for their signatures, and used 2.6 of its 3
cores. A worker that finished a batch waited for the loop, which was itself waiting for a core. Each now has one batch in reserve. The median
of the twelve trials' p99 went from 741 to 638 ms, and the queue was mostly gone. The nodes' mean CPU hardly moved, which I had not expected.

| Tried, and not kept | Result |
|---|---|
| A hedge of 1 s, not 400 ms, while the homes say that they are crowded | It softens the collapse past the highest rate: six first trials at 50,000/s had 576 to 1,418 ms, against 1,165 to 4,249. At 46,000/s it held 4 trials of 6, the same as 400 ms did. The notice lasts for up to 2 s after an overload, and a lying home could break the promise in that time. |
| A lower priority for the workers' threads, again | 1,514 and 627, 1,720 and 648 ms, against 3,140 and 1,360, 1,107 and 547. No gain. |
| A window that aims at two deadlines | 1,205 and 572, 2,334 and 921. No gain. |
| Larger batches of signatures | Not built. By the count of point additions the library costs 66 to 78 a signature from 48 signatures to 512. |

What is left comes in waves of 200 to 400 ms, about as often as the collector runs, which is every 2 to 3 s at these rates.

**And the rate fell.** Timed alternately, with the full search, the second release held 45,000, 45,000 and 50,000 a second, and b8f934a, with all three mends, 37,500,
42,500 and 42,500. So the mends help a rate that comes as a step, and something else cost a tenth. The likeliest is the [plain view](view-memory.md): in a storm's
profile collecting went from 3% to 5% and applying rose by a sixth, and those waves are what end a trial. The peers' allowances are new too.

At full size the loss may be larger. On one machine whose host had slowed, `rate-25k` at c613143 gave a p99 of 2,694, 1,901, 1,529 and 1,518 ms, and the second release,
run once between the last two, gave 548.

## Getting the rate back

It was the collector. In a trace of the leader near its limit, the half second of a collection often commits a fifth less. The backlog passes the hedge, and
switches then send every report three times. The plain view had raised both the cost of a collection and the live heap, which left less room between them.

Three things were built. Views kept for followers go after 1 s, not 2, once 4 MiB of blocks have followed them. Batches of signatures, streams' hashes and the costs make less
garbage. And at a steady high rate the controller starts collections itself, so that they run without the spare threads. The first two were not timed apart.

`lab/peers` on a 32-core machine that ran nothing else: each cluster was offered 30,000, 42,000 and 48,000 a second for 5 s each. The variants took turns, five times.

| p99, ms | 42,000/s | 48,000/s |
|---|---|---|
| The second release | 453, 245, 308, 241, 237 | 674, 390, 334, 368, 393 |
| 03b1cf4 | 347, 393, 377, 370, 418 | 631, 623, 533, 546, 560 |
| Shorter-lived views, and less garbage | 290, 258, 305, 292, 352 | 409, 416, 416, 415, 447 |
| And our own collections (kept) | 271, 238, 281, 231, 288 | 318, 359, 387, 379, 322 |

The full search, at e893127, then gave Cairn 50,000 a second (45,833 to 50,416), and CometBFT the same (50,000 to 55,000). At full size, with 25,000 a second for 12 s, in turn:

| | p99, ms | Collections in 7 s | CPU of each, ms | Live heap, MiB |
|---|---|---|---|---|
| The second release | 236, 317, 293 | 4.4-4.6 | 924-1,102 | 389-395 |
| 03b1cf4 | 464, 195, 279 | 5.1-5.3 | 1,335-1,408 | 423-425 |
| Shorter-lived views, and less garbage | 320, 260, 217 | 4.1-4.3 | 1,113-1,155 | 390-391 |

The reference storm, for 16 s and in turn, had a p99 of 119, 108 and 112 ms before all three changes, and 113, 102 and 171 after; the host was busiest in the last. Both took
1.2 to 1.3 cores and at most 964 MiB.

**A wrong guess.** The fall from 548 to over 1,500 ms at full size did not come back on a quiet host. On a busy one the second release itself gave 2,031 ms at 30,000 a
second, and 374 a few minutes later. The drill fills the machine, so one run says more of the host than of the code.

| Tried, and not kept | Result |
|---|---|
| The view's casts again | 904 and 969 ms a collection, against 1,419 without them. At 30,000 a second on a busy host the p99 was 1,516 against 1,508. Plain Go regained the rate, so they stay out. |
| A window of at least 6 or 12 of the largest blocks while busy | In an overload the leader has a backlog and idle cores, so the window looked guilty again. But rounds grew with it, from about 130 to 400 ms, and the rate did not. Both drills with 12 changed leader. |
| Huge pages moved at once, or never; no notices of silence, batches in reserve or early snapshots | One or two runs each, on a busy host. None stood out. The peers' allowances were not timed apart; all work on peers' batches was 4.5% of an overloaded leader. |
| Batches of at least 192 signatures while busy | See below. |

On many cores a block is cut into batches of 48 signatures, and the library's tables for those are a quarter of all garbage. With at least 192 while busy, the p99 at 25,000 a second was 144
and 174 ms, and 2,079 once while the host was busy. With the three changes as well, 30,000 a second gave 1,191, 262 and 369, against 1,529, 442 and 1,557 with none. But `TestHoardsDoNotPassForBursts`
failed: a leader that hoards was not replaced in time. Longer jobs may count as a voter's own lag, which excuses the leader; that was not confirmed. It is the best lead left.

## Letting voters verify beside the leader

In a burst a report is verified by its home, then by the leader, and only then by the voters. So I had homes send any batch of 16 or more to
everyone, and expected about 12 ms off a burst. To beat the machines' drift, one run on seven separate 4-core machines had a burst every 3 s, and
took the variants in turn. Each cell is the median wait in one burst, in ms.

| To the leader alone (kept) | To everyone | To everyone, and a home's own reports first |
|---|---|---|
| 114, 102, 167, 132, 120, 107 | 143, 178, 105, 147, 104, 103 | 140, 142, 126, 114, 101, 110 |

There is no difference. The voters were not idle while the leader worked, as I had assumed: they were reading their own switches' sockets. A burst is
bound by each machine's total CPU, and the order of the work does not change that. At 44,000 a second it was no better either.
