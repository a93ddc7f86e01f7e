# What one block costs

## The problem

At 800 updates a second, with no readers, a controller used 1.0 to 1.2 cores. Nearly all of that was the fixed cost of
about 190 blocks a second: two votes to and from each of six peers, two syncs and two quorums of signatures.

Go's profile blamed system calls (25%), futexes (15%) and the scheduler, and hid the rest. `perf` showed what they had
in common: **14,400 context switches a second, 75 for each block**, and over a third of the CPU in switching and waking.
Of those, 5,800 were the runtime's monitor thread, which Go's profile leaves out. It sleeps when the process is idle,
and every system call that follows wakes it to poll at 20 µs.

A vote passed through seven steps: the loop, the log writer, the loop, a socket's writer, the lab's delay, the
peer's reader and its loop. Each hand-off woke one thread for the goroutine and another to look for more work.

All figures are from one 32-core virtual machine that other work kept at a load of 35 to 100. Counts of switches are
steady there; CPU is good to about a tenth, unless both builds ran at the same time.

## Kept

`small` at 800 a second, `--rtt 10,20,25`, no readers, 4 s, one run of each in turn.

| | Cores | Switches a second | Of them, the monitor's |
|---|---|---|---|
| 88fc030 | 0.97 | 14,400 | 5,850 |
| Turns by whoever brings input, direct writes, kernel timers | 0.82 | 9,700 | 2,440 |
| And `runtime.Gosched` before each sleep | 0.80 | 8,900 | 185 |
| And `runtime.goyield` instead (kept) | 0.73 | 7,600 | 175 |

**The loop is a lock.** A peer's reader, or the log writer after a sync, takes the turn itself if nobody else is taking
one. Reports wait up to 0.5 ms for such a turn. After a turn of 2 ms the helpers leave it to the loop's own goroutine, so
that a burst does not stop a socket being read.

**Votes are written by the turn that releases them.** TLS cannot resume a write that timed out, so a layer under it
keeps what the socket has no room for. The first sketch switched that layer between waiting and not waiting. Reading
`crypto/tls` showed the flaw: a peer can ask for a key update, the reader then writes the answer while it holds the
connection's lock, and a liar who had stopped reading could have stopped the loop. So after the handshake it never waits.

**Timers are the kernel's.** The loop, the log writer and the lab's delay each sleep in a `timerfd`. I expected that alone
to quiet the monitor, since the process is then never idle. It did not: a goroutine that goes from one system call to the
next is never rescheduled, so after 10 ms the monitor takes it for a hog, takes its processor, and polls fast again.
A yield before each sleep cures that. `Gosched` wakes a thread each time; `goyield` does not, and is reached by linkname.
Each sleeper holds one of GOMAXPROCS. With GOMAXPROCS=4 the monitor's switches came back (1,570), though CPU was no
worse than before the change (0.64 against 0.71); with 7 they were gone. Hence the spare threads of `internal/cores`.
With GOMAXPROCS=1 the sleepers did real harm: side by side, a p99 of 493 ms against 121. I had landed it without trying
that. An alarm now sleeps in the kernel only if there is a thread to spare for it, and otherwise uses Go's timer.

Smaller things, not measured apart:

- Votes are counted once a turn, the highest commit certificate first, so a controller that is behind checks one quorum.
- A record that nobody waits for does not wake the log writer, and a released vote no longer asks for a second turn.
- Pings leave with a vote if one is going. The mesh's heartbeats are half as many, and go at the same moments.
- Headers are encoded without reflection.
- Snapshots are half as frequent. The commit says that replay had become twice as fast, which was wrong: it went from 8.9
  to 6.1 µs a report on one core. So the longest replay, about 100,000 reports, is a third longer than it was.

## Where the time goes

The reference storm without bursts, at ea18345, with the leader in dc1. Medians in ms from when the leader began on the
block, and in brackets what the round trips allow.

| | Checked | Locked | Final |
|---|---|---|---|
| dc1 | 2.0 (0) | 13.2 (10) | 14.5 (10) |
| dc2 | 7.0 (5) | 8.3 (5) | 19.5 (15) |
| dc3 | 12.1 (10) | 13.3 (10) | 24.1 (20) |

So a block takes 4.5 ms more than the wire: 0.5 for the leader to apply it, 1.5 for a voter to verify and apply it, and
1.2 to 1.3 for each round of votes, about half of which is the sync. That run had a median of 31.9 ms, a p99 of 51 and
1.27 cores, while being profiled. At 88fc030, with bursts and the leader in dc2, each round of votes had taken about
2.5 ms more than the wire.

The quickest quorum is exactly dc1 and dc2. A stall at any of those five costs up to 10 ms, until dc3's votes arrive,
and that is the p99 outside bursts.

Timing every turn found one such stall: 8 to 10 ms, every 3 s or so at each controller, and some turns of that length had a
single page fault. On this virtual machine the first touch of a huge page often takes 8.4 ms. The end of the heap now stays in
small pages. The same trace at full size showed only the other work on the machine.

## Tried and dropped

| Idea | Result |
|---|---|
| `O_DSYNC`, `O_DIRECT`, or both, with seven writers | 0.33 to 0.46 ms and 170 to 260 µs of CPU a sync, in no steady order; as [before](write-ahead-log.md) |
| Filling segments 4 KiB at a time, for smaller pages in the cache | the same |
| One thread that runs brief jobs and the turns between them (7d55034) | 13% fewer switches; side by side 0.80, 0.83 and 0.79 cores against 0.81, 0.83 and 0.80 |
| Ringing a `timerfd` by `ioctl`, without a timer | 17 µs either way: the cost is waking the other core |
| Peers' sockets out of Go's poller, read by one thread | see below |

The last was a throw-away prototype. Side by side at 800 a second it used 0.56, 0.47 and 0.60 cores against 0.61, 0.50
and 0.67, about 4% of a storm's CPU. Go cannot take a socket out of its poller, so the real thing needs its own kind of
connection, with deadlines, under the lab's cuts as well, and another path for other systems. A block interval half a
millisecond longer saves as much.

## Thought through and not built

- **A commit vote that waits for the next prepare vote** halves the packets and syncs, for half an interval. Doubling the
  interval halves the signatures too.
- **Sending late the votes that no quorum needs.** With the leader in dc1 those are 24 of 84. But they are what hides a
  stall, so the saving of about 4% would be paid for at the p99.
- **No commit vote for a block when a higher one is locked in the same turn.** Controllers would skip different heights,
  and none might reach a quorum. With 31 controllers all votes' signatures were 5% of the CPU, and the reports' 28%.
- **Syncing a vote while its block is checked** would save half a millisecond, but a restart sends the stored vote again,
  so the log would need a way to take a vote back.
- **Tables for the seven keys.** By the count of point additions they do no better than a batch of four.

## What is left

Blocks are still about two fifths of a storm's CPU, and the profile is flat: sending 6%, reading 6%, the scheduler 12% (not
all of it for blocks), votes' signatures 6%, syncs 4%, timers 4%. The interval is the remaining lever. At 5,000 a second
on 120 switches with no readers, two runs each:

| Interval, ms | Median, ms | Cores |
|---|---|---|
| 4.9 | 32.4, 31.9 | 1.07, 1.08 |
| 7.0 | 33.7, 35.5 | 0.87, 1.05 |
| 9.8 | 40.1, 38.2 | 0.79, 0.95 |

I had expected the median to rise by half of what the interval does. It rises by more than the whole: homes gather for
half an interval too, and a larger block takes longer to verify and apply, at the leader and then at the voters.
