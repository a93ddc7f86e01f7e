# One waking for each event

## The problem

Go's scheduler took a quarter of a block's 5 ms. Twelve readers, the loop, the log's writer and a pool of workers woke each other, and Go wakes a second thread with each, to look for more work.
Earlier trials ([block-cost](block-cost.md), [runtime](runtime.md)) each removed one of these, and gained nothing.

## The design

The turns, the syncs and the jobs are shared by one set of threads. Two of them sleep in one `epoll`, on the peers' UDP socket, a `timerfd` and an `eventfd`. Whoever is woken takes the turn, goes on to the sync or the job that it asks for,
and takes the turn for the result. The other watches meanwhile. That replaced the pool, the writer's goroutine, the rules for who may help, and two kinds of alarm.

The skeleton had synced on its one thread. A controller cannot, since one whose disk hangs must still say so.

**By itself it gained nothing:** 1.44 to 1.49 cores against 1.42 to 1.55, in the table of [votes-by-datagrams](votes-by-datagrams.md#what-it-gains). While votes come by TCP, their readers have to wake these threads, where they used to take the turn.
It stays because it is how the datagrams are read with no goroutine in between, and it is one mechanism for three. Datagrams under the old loop were not tried.

## Settings, in turn within one run

In fffeee81 all controllers change a setting every second. This was the reference network at 4,600 updates a second without bursts, on a quiet 32-core machine without AVX-512. Each cell is the median and the range of four or five seconds.
The wait is from a report's arrival at its home to its receipt. Background work lands in some seconds and not others, so the cores are good only to about 0.15.

| Setting | Cores | Mean wait, ms | Turns a second | Verdict |
|---|---|---|--:|---|
| As it was | 1.32 (1.21–1.49) | 30.0 (29.6–30.3) | 3,570 | |
| No yield every 5 ms for Go's monitor | 1.31 (1.17–1.53) | 29.5 (28.9–30.3) | 3,650 | The yield was removed. |
| Sleeping without telling Go | 1.30 (1.25–1.46) | 29.6 (29.2–31.3) | 3,400 | No gain. |
| One thread takes every turn, for a warm cache | 1.22 (1.13–1.45) | 30.0 (29.7–30.9) | 3,270 | Within the noise. |
| A report gets a turn at once, not within 0.5 ms | 1.19 (1.08–1.23) | 28.7 (28.6–29.3) | 3,920 | **Kept.** It is also less code. |
| Half the tick | 1.23 (1.15–1.26) | 29.3 (28.7–30.0) | 3,780 | Within the noise. |
| Half the interval | 1.51 (1.33–1.57) | 29.8 (28.4–31.1) | 3,820 | Dropped. |
| Half of both | 1.46 (1.40–1.55) | 28.7 (28.0–31.1) | 3,820 | Dropped. |
| Twice both | 1.09 (0.93–1.22) | 32.8 (32.4–33.8) | 2,720 | Dropped. |

The two changes that were kept have only this run behind them. They were not timed together, or in a storm with bursts.

The simulator, with free CPU, had promised 2.9 ms for halving both. It gave 1.3, for 0.15 to 0.25 of a core. The wait for a block's worth of reports was halved with the interval.
Voters also hold a leader to the interval and to its ratio to the tick: in a first try they blamed an honest one for enclosing too much. So any such change must wait for new rules.

## What stands in the way

The targets were 0.7 of a core in the storm and 0.3 on a normal day, with a median of 28 ms and a p99 of 55. At fffeee81, in one profiled run each, the storm took 1.16 to 1.27 cores, with 35.1 and 103 ms. A normal day took 0.54 to 0.61, and 0.45 to 0.52 with no readers.

| Share of the profile, % | Storm | Normal day |
|---|--:|--:|
| Turns | 39 | 35 |
| Of those: sealing and sending; reading and decoding | 8; 8 | 7; 8 |
| the replica, with the votes' signatures | 16 | 14 |
| Jobs: the reports' signatures, and applying | 17 | 6 |
| Syncs | 8 | 7 |
| Reads | 6 | 12 |
| Go's scheduler | 7 | 12 |
| The switches' datagrams in | 3 | 4 |

Nothing in it is large. Twice the tick and the interval saved only a sixth, so no cadence reaches 0.7. A traced storm had 3,600 turns a second, with a median of 90 µs. By the simulator's count of packets, sending takes about 20 µs each, where the skeleton took 4 to 5 warm.
I take cold caches for the cause, on cores that sleep thousands of times a second, but did not count misses. Reads were left alone.

On a normal day a round of votes takes 1.1 ms more than the wire, of which the sync is 0.6.

## The stalls in a burst

Single controllers had been seen to stop for 30 to 40 ms. The loop's work now has names in Go's execution tracer, and 443f9c8d has a program that says what each long piece was doing. Three reference storms were traced on a quiet machine: 42 bursts at a controller.

| | Median | p99 | Longest in each storm, ms |
|---|--:|--:|---|
| Turn | 0.09 | 0.8–0.9 | 15, 12, 19 |
| Sync | 0.6 | 1.9–2.1 | 15, 9, 18 |
| Job | 0.14 | 1.9–2.2 | 30, 17, 29 |
| A stop of the world | 0.3 | 3.6–4.8 | 7, 8, 10 |
| A collection's marking | 8 | 18–28 | 36, 21, 28 |

- **The stalls are in jobs, and a block waits for its slowest job.** The loop itself never stopped for 20 ms, and no sync took that long.
- **Most of the longest met a collection.** Of the 16 jobs of 20 ms or more, 12 did. One of 30 ms ran for 8, assisted the collector for 6, and waited 5 for a lock. Others waited 4 to 7 ms for a thread.
  The waits for locks are in functions that use a `sync.Pool`, whose first use after a collection takes one global lock and allocates. That cause is inferred from the callers.
- **The rest mostly just ran,** for up to 25 ms. The tracer cannot tell work from a page fault or from the kernel taking the core, and the seven controllers and the switches all want the same 32 cores then.

Nothing was changed for it. Starting collections ahead of a burst was [tried before](runtime.md#the-last-three-each-by-itself), and did not move the p99. In these storms half of a burst was not even signed until 15 to 19 ms had passed.
