# Back-offs that outlasted their cause

## The problem

With five controllers connected, testers had seen single changes wait for 2.2 and 3.1 s. And the backlog of an outage took longer than the promise, even in the simulator with free CPU.

## Tracing the stalls

One run had a paused controller and one that was cut off, so I played that. It stalled nothing: 48 such pairs in the simulator kept 500 ms (`TestNoChangeStallsWhileFiveAreConnected`), and in 17 on real processes, at 100 updates a second, the worst flow took 459 ms.

Three seconds is the longest quiet that a controller [asks for in an overload](late-reports.md). With a short overload before the two failures, the simulator gave 1.6 and 2.2 s after crashes, and 3.6 and 3.8 s with liars.
That fits the testers' figures, but I did not have their records, so it is the likely cause and no more.

## Quiet

Each row was played in `TestLateReportsDoNotFeedAnOverload`, which recovers in eight runs of eight with 7.7 to 11.6 messages for a report.

| Design | Runs that failed | Messages |
|---|---|---|
| Quiet standbys get one copy with the first retry | 3 of 4 | 9.3–14.0 |
| The same, and they owe no receipt | 2 of 6 | 8.3–14.7 |
| Only if the carrier has not acknowledged the report | 4 of 8 | 8.4–15.7 |
| Standbys take their word back when a peer fails, or they are calm | 3 of 6 | 8.4–15.0 |
| They take it back, and stop asking, at the first quick report | 7 or 8 of 8 | 12.0–14.3 |
| **They take it back after 250 ms of quick reports** | 0 of 8 | 7.8–11.6 |

The first three rows also had early forms of the rules for outages below, which took a burst for one, so they are confounded. In an overload peers seem to fail all the time, and each large commit makes it seem over.

A wrong guess cost the most time. A second remained after the fix, and I looked for it in the switch. Each answer to a retry had restarted the controller's 250 ms.

## Outages

- A switch that nobody has answered for 3 s only probes at seven retries of eight, and sends all at the first answer. Its homes are probed halfway between retries, so the same datagrams find the end in half the time.
- In an outage every retry says "late", and went to each controller in turn. So most of the seven owed a receipt afterwards. A standby that has been stale for a second now only holds the report.
- A report from before an outage is no measure of the queue.

The simulator, 300 switches, an outage of 10 s, two seeds, in ms from when five are fresh:

| | Before | After | Messages before; after |
|---|---|---|---|
| All killed, free CPU | 766, 790 | 430, 431 | 9,300; 6,200 |
| All killed, slow cores | 1,393, 1,427 | 825, 966 | 13,400; 8,300 |
| A site cut off, free CPU | 100, 104 | 116, 134 | 5,900; 4,000 |
| A site cut off, slow cores | 1,308, 2,055 | 1,021, 1,084 | 16,700; 10,900 |

The second rule alone gave the rows of the cut, and did nothing for the others. "After" was measured before the rules got their thresholds of 3 s and 1 s.
Calling the switches back from a restarted controller's saved contacts would save the other 400 ms. It was not built.

## On real processes

`figures --gen '--seed 71' ./cairn-lab long-outage`, on 32 idle cores of an AMD EPYC, played in turn. The two builds also differ by other fixes. No update was lost, and no read failed.

| | Before | After |
|---|---|---|
| Drained, s | 2.4, 2.0, 1.6 | 1.7, 1.7, 1.8 |
| p99 with a quorum, ms | 1,846, 1,376, 1,207 | 1,533, 1,365, 1,332 |

That is within the noise, and promise 4 is still broken there.

## Young waits

The rules for outages began only 3 s into a wait. A switch whose change came later in the outage sat out up to 800 ms, even once a controller had answered it. And the probe between retries went only to a home that had a standby's place in that turn.

Each row is `TestNoChangeWaitsOutABackOffAfterAnOutage` with all killed, on 20 seeds.

| Design | Drained, ms | Verdict |
|---|---|---|
| As it was | over 500 with 7 seeds | |
| Probes in thirds, and waiting changes are signed at the first answer | 251 to 692 | My first guess. Young waits still got neither. |
| And both from the second unanswered retry, with any answer as the sign | 248 to 273 | It takes a burst for an outage: 544 ms in `TestCarriersThatFailAfterAnOverloadHoldNoChange`. |
| From the third, which comes sooner | 250 to 280 | One of four overloads outlasted its cause. |
| **From the second, with an echo within 120 ms as the sign** | 243 to 275 | Kept. A prompt echo shows that nothing is in a queue. |

It costs two more probes for each retry between about 1 and 3 s of silence. A long silence has as many as before.
