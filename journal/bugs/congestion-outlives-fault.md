# congestion-outlives-fault

**Found by** the tester of the core (a model).

**How it showed.** Seven real controllers ran in network namespaces of their own, joined by a packet router with the reference delays. Each trunk between two sites was limited to 100 Mbit/s each way, with a queue of 100 ms.
A load of 3,000 updates a second from 1,200 switches filled the busiest trunk to about 40%, and the p99 was 50 ms. Two controllers were then paused for 5 s. Once they were resumed, the trunks filled, and in most runs stayed full.

| Run | p99 from 10 to 18 s after the fault |
|---|---|
| Two paused, in three runs | 9.2 s, 4.2 s and 45 ms; the last had a p99 of 1.7 s before it recovered |
| The same, with CUBIC in place of BBR | 2.8 s |
| The same, with queues of 20 ms | 9.8 s |
| Two killed and restarted | 7.9 s |
| One paused, the leader | 6.6 s |
| No fault | 50 ms |
| Two paused, with trunks of 200 Mbit/s, or with no limit | 49 and 48 ms |
| Two paused, at 800 updates a second | 47 ms |
| Two paused, at 5,000 updates a second with trunks of 200 Mbit/s | 55 ms |

Meanwhile the controllers turn stale and fresh again and again, and the leader changes about twice a second. In a longer run the p99 was still 10 s a minute after the two pauses. No answer was wrong.
Promise 4 was broken with all seven up and connected. The round trips are then over the 25 ms that it assumes, but only because of what the controllers themselves send. No page said how much bandwidth they need.

**Cause.** The protocol took lateness for loss, and nothing slowed it when the network was full. A returning controller is sent its backlog and catches up as fast as TCP goes, which fills a trunk's queue. Once a message takes over a heartbeat:

- `resendBatches` in `internal/replica/lanes/spread.go` sends each batch whole to all who have not acked it, and `repeatAcks` repeats every ack, though TCP has lost neither;
- missing batches and blocks are fetched from three or four peers at each heartbeat, and all of them answer;
- leaders are deposed as late, and each new term announces and acks all waiting batches again;
- switches send copies to their other homes, which put them in their own lanes.

The controllers' traffic between sites rose from 168 Mbit/s in all to between 400 and 440, which keeps the queues full. In the simulator, where trunks of twice the usual load collapse in the same way, acks and batches were each about four times their usual bytes.

The fixer counted the bytes by kind, and found three more of the same. Up to 32 cuts were forwarded again at every heartbeat, the leader's with their enclosed batches, which tripled the largest kind of traffic. A new term threw away the batches that were on their way, and
sent them whole again. And catch-up asked one more peer for the same 2 MiB every 100 ms.

**Fix.** One measure, each peer's lag in answering pings, now paces all of these. [late-is-not-lost.md](../late-is-not-lost.md) has the design.

| Run, on four cores of a busy machine | p99 from 10 to 18 s after the fault |
|---|---|
| Two paused, before the fix | 5.5 s |
| Two paused | 89 ms |
| The same, with queues of 20 ms | 73 ms |
| The same, with trunks of 70 Mbit/s | 100 ms |
| The same, with 5,000 updates a second | 96 ms |
| Two killed and restarted | 79 ms |
| Three paused | 65 ms |
| Trunks cut to 15 Mbit/s for 6 s | 83 ms |

Each is one run. In the last, the backlog still took some seconds to clear: the worst wait was 2.5 s in the first second after the mending, and the p99 was 895 ms over the next nine.

**Tests.** `TestTrunksWithRoomToSpareRecoverFromTwoPauses` and `TestTrunksRecoverFromBeingTooNarrow` in `lab/sim` fail without the fix, with waits of 2.5 and 7.5 s. The first now allows 2 s to recover and a wait of 125 ms, where it allowed 5 s and 500 ms.
Packages `lag`, `lanes`, `consensus` and `catchup` test each rule. The transcript of a restart changed, as nothing is repeated to the controller that is down.

**Cost.** A ping at each heartbeat to a peer that has been sent bulk. A message that is really lost on a slow line is repeated later than it was.

**Left as it was.** Switches still send copies to their other homes when a receipt is late. I expected those to keep the trunks full by themselves, but they are at most f more for each report, however long the delay, and every run above drained with them.
