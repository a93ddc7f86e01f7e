# congestion-outlives-fault

**Found by** the tester of the core (a model). **Open.**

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
Promise 4 is broken with all seven up and connected. The round trips are then over the 25 ms that it assumes, but only because of what the controllers themselves send. No page says how much bandwidth they need.

**Cause.** The protocol takes lateness for loss, and nothing slows it when the network is full. A returning controller is sent its backlog and catches up as fast as TCP goes, which fills a trunk's queue. Once a message takes over a heartbeat:

- `resendBatches` in `internal/replica/lanes/spread.go` sends each batch whole to all who have not acked it, and `repeatAcks` repeats every ack, though TCP has lost neither;
- missing batches and blocks are fetched from three or four peers at each heartbeat, and all of them answer;
- leaders are deposed as late, and each new term announces and acks all waiting batches again;
- switches send copies to their other homes, which put them in their own lanes.

The controllers' traffic between sites rose from 168 Mbit/s in all to between 400 and 440, which keeps the queues full. In the simulator, where trunks of twice the usual load collapse in the same way, acks and batches were each about four times their usual bytes.
Which of the four matters most has not been measured.

**Test.** `TestTrunksWithRoomToSpareRecoverFromTwoPauses` in `lab/sim` is marked as expected to fail.
