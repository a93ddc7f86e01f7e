# The gateway: receipts and overload

A controller has about 5,000 switches' connections. All figures are from a shared 32-core machine
with a load average of 50 to 100, so only large ratios count.

## Receipts

A queue of messages for each connection needs a bound, and a rule for when it is full. The gateway
keeps notes of what a switch is owed instead, and proves them against the latest version when it comes
to write. A slow reader then gets fewer and newer receipts, and costs no memory.

At first a writer goroutine started for each write and ended after it. The profile showed stack growth at 13% of
the writer's time, so I tried a pool of idle writers (05705c8). Three alternating runs of
`BenchmarkReport`, 100,000 reports each:

| | Writers' share of all CPU | Wall time for a report, µs |
|---|---|---|
| A new goroutine each time | 14.3, 14.7, 15.1% | 79, 97, 102 |
| A pool | 13.7, 13.9, 14.0% | 79, 102, 111 |

That is about 1 µs of the 28 to 35 that one report and its receipt cost a home, not counting the
report's decoding. I removed the pool. System calls are the largest part of what is left.

I had measured the wrong thing. On 4-core machines bursts deposed the leader: a commit started up to
1,700 writers, and the controller's own goroutines waited behind them in Go's run queues. A pool has
the same fault. Now a crew of half the cores writes to all sessions in turn (58c25da). Its writes may
block, so a worker that spends 5 ms on one session is replaced, and that session is set apart.
`BenchmarkBurstOfReceipts`, `GOMAXPROCS=4`, three alternating runs, each the median of 21 bursts:

| | All 1,700 receipts, ms | Slowest round trip on another socket, ms |
|---|---|---|
| A goroutine each | 28, 28, 28 | 14.6, 15.9, 14.1 |
| A crew | 25, 24, 31 | 2.6, 1.6, 5.8 |

Whole drills on the shared machine did not confirm it: the crew's p99 was worse in all three pairs
(701, 384, 706 ms against 472, 259, 173). The load generator itself ran later in those runs, so I
suspect the machine's other work, but only quiet machines can settle it.

Readers still have a goroutine each. An epoll of our own needs the bare socket, which the lab's
delaying connections hide, so the drills would not have run it. I did not build it.

The first record of a connection used to prove who is convicted. That decodes the roster and checks
every key in it, at both ends. Now the hello says what the switch knows, and the proof is sent only
if that is wrong.

## Overload: refuse, or queue

I guessed that "busy" and a jittered back-off would do. Loading the reference network showed
otherwise. Its reports are about fifteen times what a home has room for, so nearly all were decoded,
refused and sent again. The wasted work made the controllers stale, and each return to freshness
brought every window back at once.

Three changes went in together (8632061), so their shares are not known:

- A home counts the work that it has let in and not yet seen commit. When that is too much, a
  connection's reader waits its turn with one undecoded report, and TCP holds the rest. A report that
  has committed through another home by then is never decoded here.
- An agent signs nothing more while a receipt is over 200 ms late, so changes merge.
- The slow timer sends only the oldest report again.

One run each of `cairn-lab drill` on `meridian` with `--rtt 10,20,25`, the later design first:

| | Load | Reports | Sends | Busy | Stale | CPU of the whole drill |
|---|---|---|---|---|---|---|
| Refuse | 35.6 s | 110,000 | 2,110,000 | 820,000 | 892,000 | 1,034 s |
| Queue | 16.9 s | 54,000 | 381,000 | 605 | 137,000 | 611 s |

Both runs still changed leader about nine times in the first seconds, when 36,000 TLS handshakes and
the first reports saturated the machine. The stale refusals come from those seconds.

Small reports have a lane of their own, so a cut does not wait behind other switches' flow tables.
Giving them priority in one lane would starve a switch as soon as its changes merged into a large
report. One switch is charged for a quarter of a lane at most, and for 2 s, since a stolen key can
sign reports that never commit.

At 15,000 reports a second and more, receipts took seconds, and the timer's resends and queries fed
the overload. A home that is connected and has not refused still holds the report, so the timer went
from 2 s to 8 s, doubling to 32 s. That change has not been measured on its own.

## Strangers

A semaphore on TLS handshakes would be held across the network, so a few silent connections could
take it all. Accepts are paced instead, and when too many connections have yet to show a key, the
oldest is closed.

## Reading without a goroutine for each switch

Scanning the stacks of parked sessions was over a quarter of the collector's marking, and each cycle shrank stacks that the next report
grew again. So I built the epoll after all (ab282f8). TLS allows it: a temporary error from below leaves the connection usable, so each turn
gets one read of the socket and then such an error. A session that must wait, in the middle of a frame, at the gate or for its allowance, keeps
the goroutine, and the watch goes on with a new one. The lab's connection says when it may be bypassed, so drills run this code.
Writes no longer wait either, which removed the crew's timer and its sessions set apart.

| | A goroutine each | Watched |
|---|---|---|
| Stack for a session, `BenchmarkCollectIdleSessions` | 8,315 B | 140 B |
| One collection there, two runs on a busy machine | 59, 95 ms | 53, 64 ms |
| `BenchmarkReport`, saturated | 71, 75 µs | 68, 77 µs |

So it saves memory and marking, and nothing on a report when the cores are full: what is left there is system calls. The controllers'
resident memory in a drill did not fall. A session still holds about 12 KB of heap, nearly all inside `crypto/tls`. Sessions on the lab's shared
connections have no socket, and keep their goroutines, so the drill at ten times the network gains nothing.

The first drill ran none of this, though every test passed: the controller wrapped its listener in a limiter whose connections hide
the socket. Only the profile showed it. The gateway now keeps that limit itself.

## A load that ended 16 s late

In one load every report was certified after 12.6 s, and one process of switches settled after 29 s. Only a survey waits that long without
signing anything: it asked again after about 15 s. A home keeps eight queries for a switch and dropped the oldest, and a switch with many
ports asks for its neighbours' keys right after its survey. I infer that this was the cause; the history does not record queries.
Surveys are now dropped last, and asked for again after about 4 s.
