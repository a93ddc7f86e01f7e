# backlog-after-outage

**Found by** the engineer who measured the release (a model): after all seven were down for 10 s, the backlog took 4.2 to 7.1 s on separate machines.

**How it showed.** I played the reference storm with all seven killed for 10 s, and with two liars throughout (`censor` with `mute`, and `censor` with `forge`). Everything ran on 12 cores of one busy machine, once for each row.

| Build | Commits resume, s | Drained, s | Switches' host late by, s |
|---|---|---|---|
| 8d4d74e | 2.0 | 36 | 24 |
| With the fixes since | 1.6 and, profiled, 1.8 | 25 and 25 | 15 and 22 |
| With a longer rest between dials, and a storm 5 s shorter | 1.4 | 17 | 10 |

No update was lost, the checker found no violation, and the forger was convicted. In the last run 938 reads failed while an honest controller was in reach.

**The failed reads are fixed.** They had a cause of their own, [reads-wait-for-needless-load](reads-wait-for-needless-load.md). In eleven full-size drills with that fix, none failed with a controller in reach.

**Cause.** A controller has to read its folder, every switch needs a TLS handshake, and then nearly every switch has a report. With all seven down for 6 s, one drill went like this from the restart:

| Until | What happens |
|---|---|
| 0.6 to 1.1 s | the controllers read their folders, and form a quorum |
| 2 s | about 11,000 first choices shake hands; few reports commit meanwhile |
| 3 s | nine tenths of the switches get their first receipt |
| 3.6 s | the rest do |

Its 13 cores were full all the while, with about 7.5 for the controllers and 5.5 for the simulated switches.

**Why 500 ms is out of reach.** A resumed handshake costs both ends together 0.5 ms (`BenchmarkHandshake`), so about 0.25 ms at the home. One in a site of two is the first choice of up to 2,000 switches, which is
0.5 s of CPU. It then checks and applies 30,000 updates, which are 6 s of the storm. The storm takes a controller 1.2 to 1.5 cores, so that is up to 7 to 9 s of CPU, though less in large blocks: in the drill each used about 2.2 s
in the two seconds after its start. On four cores that is 0.55 s with no idle moment and before any round trip, and it grows with the outage. Reading the folder adds 0.5 s or more.

**Tried.** Each figure is one run of `meridian --seconds 20` with all killed from 4 to 10 s, on 13 cores of a busy machine. Runs of one build differ by a second, so only the row of the scouts shows much.

| Build | Drained after the restart, s | The boot before it, s |
|---|---|---|
| 8d4d74e | 3.4, 4.8 | 7.9, 8.5 |
| With the graces of `agent/calls.go` | 3.4, 4.0 | 9.9, 11.4 |
| One handshake for a switch until it is served ([backup calls](../backup-calls.md)), and none for a caller that has hung up; with scouts that are redialled through the outage, and tried after 2 s of a boot | 3.8, 4.2 | 10.8, 13.0 |
| The same, but a scout that fails rests, and a boot scouts after 5 s. **Kept** | 2.6, 3.6 | 10.4, 9.5 |
| And homeless switches are let in at eight times the usual rate, not three. Dropped: the cores are full, so nothing is gained | 3.4, 2.7 | 9.0, 9.2 |

Earlier, the rest between a homeless switch's dials was made to grow with the outage, from 0.4 to 1.2 s: the last row of the first table. It eases a load that real switches do not share, and a switch with two lying homes would wait up to 3.6 s for its third.

**With the connections intact.** dc1 was paused for 4 s, and I counted the next 1.4 s in 8d4d74e, which drained in 1.1 s. The woken controllers refused 13,000 reports that had waited in their sockets. The homes sent 26,000 words that they were fresh,
the switches 51,000 reports and copies, and the homes 46,000 records, all to save 18,000 reports. The 12 cores were full from 0.2 to 1 s, and writes to sockets were the largest item. I found no waiting to remove. Two ways to send less were built and dropped:

| Trial, on a busy machine | Drained, s | Without it, s | Why it was dropped |
|---|---|---|---|
| No copies for 2 s after a home is fresh again, which bounds what any such rule can gain | 1.4 and 1.6; after a cut, 1.3 | 2.3; after a cut, 1.3 | It is still far from 500 ms, and a lying home would hold a report for the 2 s |
| A home tells the switches whose nearest it is first, and the others once its gate is calm | 2.7, 1.8, 2.9 | 2.9, 2.1, 1.9 | It saved a third of the copies, and no time that showed |

**With datagrams.** A switch now needs no handshake after an outage, and a stale controller holds what it refuses and takes it up once it is fresh: see [carriers-and-standbys](../carriers-and-standbys.md).
In the simulator the backlog of 10 s drains in 0.7 to 0.8 s.

**Still open.** On real processes and 32 idle cores it takes 2.5 s after a cut and 4.0 s after a crash of all, where 4f6cd8d takes 1.6 and, after a kill, 3.7. [crowds](../crowds.md) has the runs and the causes.
With [polled sockets](../polled-sockets.md) it took 1.4 and 1.8 s after a cut, on 14 cores. A crash of all was not timed again.

The half second in which lanes stood empty is no longer seen, on the whole network or in the simulator, and its cause was not found. On 14 cores, once each, commits resumed 0.17 s after a cut and drained in 1.7 s.
After a crash of all they resumed in 0.67 s and drained in 4.3 s, with the simulated switches up to 0.56 s late.

It seems to have grown by half a second with the rules of [late-reports](../late-reports.md).

**The timer's part is fixed,** and so are the receipts that every standby gave after an outage: see [back-offs](../back-offs.md). With cores to spare, the simulator now drains within the promise. What is left is work.

**A young wait was left out of that,** as the model that mends the core found: the timer's test failed with 7 of 20 seeds. That is [fixed too](../back-offs.md#young-waits).

**The floor of the open test.** Its switches sign about 930 reports, and each controller takes 0.6 ms over each. That is 560 ms before any of the 8,300 messages. To sign the waiting changes at the first answer left the drain at about 930 ms.
Two fifths of the messages are probes and their echoes. Only fewer reports could meet the promise there: 709 are signed during the outage, by 300 switches.

**What each cost adds,** with seed 1 of that test, in ms from when five are connected:

| A message; an entry, µs | Drained |
|---|--:|
| 200; 600, as the test has it | 1,025 |
| 0; 600 | 713 |
| 200; 0 | 268 |
| 50; 150 | 266 |
| 0; 0 | 266 |

So no saving of messages can meet the promise there, and cores four times as fast meet it as it is. To sign fewer reports a switch would have to hold back link-downs while it hears nothing, which loses them on a line that has failed one way. Nothing was changed.

**Test.** `TestTheBacklogOfAnOutageIsSavedWithinThePromise` in lab/sim is expected to fail: 300 switches on slowed cores need about 1 s once five controllers are connected, where they needed 1.4.
`TestNoChangeWaitsOutABackOffAfterAnOutage` there, and `TestABacklogIsSavedWithinASecondOfTheControllersRestart` in internal/switches/reporter, hold the timer's part.

**Since [quiet-crowds](../quiet-crowds.md)** the simulator drains 12,000 switches in 1.1 s, from 2.1 and 3.8. The national network on real machines still takes about 10 s.
[socket-queues](../socket-queues.md) says where it waits.

**A quiet crowd brought three waits back,** which [draining-a-backlog](../draining-a-backlog.md) removes. What is left is work again, so this stays open.
