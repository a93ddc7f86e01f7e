# Overload, outages and boots, as switches meet them

Later work, which replaces the ranks' turns and the pace of handshakes described here, is in [holding-back.md](holding-back.md).

Figures are from seven 4-core virtual machines unless it says otherwise, with one run each. Their hosts were shared, and the same storm's median varied from 50 to 90 ms
between runs, so only large differences count. The rest of the controller changed during this work, so the rows of a table differ by more than the change named.

## Link-downs first

The gate let in about 3,000 small reports for each home. In a lasting overload that is a second of queue *behind* the gate, where nothing can
overtake. A smaller fixed room would have made a burst wait a whole commit. So the room now shrinks while even the quickest report of an interval is slow, which is CoDel's
test for a standing queue. The minimum has a second merit: a stolen key's reports that never commit cannot move it.

Small reports used to wait in their connection's socket, which hid a link-down behind its own switch's flow. They now wait decoded, in three ranks.

In a model of the gate alone (`TestInALastingOverloadLinkDownsAreQuickAndTheLogStaysFull`) that works. **On machines it first made things worse**: at 35,000 updates a second,
over twice what the controllers then held, link-downs' p99 went from 3.5 to 4.7 s, and all updates' from 3.3 to 10.7 s. A history of the same overload on one machine showed two mistakes of mine:

- I let a late switch sign every link-down at once, up to eight. Four reports in five then held one, so the top rank was the whole queue, and merging had stopped. A late switch now has one under way.
- Each report was sent 3.5 times, and a copy with a link-down overtook other switches' originals. Switches now mark copies, which go last.

Two more amplifiers showed at 100,000 a second. The wait for the favourite stopped at 400 ms, so every report was still copied; in a crowded cluster it now follows the last report's time.
That took the sends from 3.1 a report to between 1.2 and 2 for the first seconds. Then controllers fell behind, and turned stale and back. Each refusal sent a report to both other homes, and each stale moment
emptied the gate: 4.9 sends a report, while the commits fell to under a third. Now a crowded switch keeps a report at one home, and the gate holds on for a second.

## A home that lags

The first design had peers time each other's votes, and name a laggard to its switches as they do a silent one. But a controller casts no vote for a block whose certificate it already has, so one that
is only a little slower than the quorum casts none at all, and would lose its switches. I found that by reading, after a storm on busy hosts showed 1.5 sends a report. Peers now pass on its own word, from its
acknowledgements. With that a liar can only send its own switches away.

A home could tell its switches itself, but it is the one that is short of time, and released agents already act on word of a silent peer. The gain has not been measured by itself.

## The switch's 120 ms

With bursts shorter, 80 ms seemed possible. Three alternating runs on a quiet machine without AVX-512, 3 cores for each controller, with two homes censoring in the second half:

| Wait | p99 in the second of a burst, no fault | p99 in the censored seconds before the next burst |
|---|---|---|
| 120 ms | 122, 108, 106 | 159 to 174 |
| 80 ms | 183, 131, 159 | 121 to 131 |

A burst still takes over 80 ms there, so the shorter wait copies it. Bursts come every day and lying homes do not, and 120 ms meets the target under attack. It stays. It is worth another
look when a burst's p99 is under 70 ms on every supported processor.

## Who gets a handshake

After a power cut each switch needs one connection and asks for three, and a home cannot tell which is which until it has paid for the handshake. An earlier try at dialling one home at a time left
switches with a liar for their only home ([homes.md](homes.md#the-second-look-at-a-power-cut)). Now all three are dialled, and the TLS hello says which one is pressing. The home reads those first bytes, and keeps the caller
waiting with no goroutine.

| Ten seconds with all seven killed | Commits resume, s | Drained, s |
|---|---|---|
| Before | 0.97 | 8.2 |
| Homeless switches first, and listening while the disk is read | 1.10 | 6.6 |
| Spare handshakes held back; faster signatures and the arena | 1.34 | 6.2 |
| A switch that loses its first home calls afresh; lanes | 1.24 | 4.2 |
| The final code, two runs | 0.99, 1.04 | 17.2, 8.1 |

The target of 1.5 s is missed, and these runs cannot rank the designs. The simulated switches ran late by up to 0.5, 1.2, 0.8, 1.8, 8.4 and 1.9 s, in the table's order, and the last run's clocks were too far apart
to pass. One machine plays 4,000 switches, and in the worst run its refused dials were a third of its CPU; their garbage grew the heap, and new pages are very slow on those hosts. In that same run, the stragglers
of a site whose machine kept up were saved about 3 s after the restart. Of those 3 s, one is the controllers' own start. In the third row's run, handshakes were 29% of a controller's CPU and route searches 13%.

With no restart, when one site of controllers is cut off for 10 s, the backlog drained in 1.9 and 3.2 s.

What could reach 1.5 s is to need no handshake: reports and receipts prove themselves, so a switch could resume under a key that the home derives again from its own. That was not built.

## Overload in the end

Ten seconds at 60,000 updates a second, about twice what the controllers hold there. The checker passed on both.

| | Reports a second; in the worst second | p99; of link-downs, ms | Leader changes | Failed reads |
|---|---|---|---|---|
| 51bb423, before a crowded switch kept to one home | 29,208; 23,713 | 2,974; 2,704 | 10 | 8,820 |
| eeb87dd | 34,840; 31,642 | 2,188; 1,896 | 0 | 0 |

Other parts changed between the two as well. A report is now sent 1.1 to 1.3 times once the word of crowding has spread, which takes about two seconds. Link-downs miss their 500 ms. Their median, about 350 ms, is
no better than other reports', so most of the wait is behind the gate, or for the switch's earlier report. The window's floor and target have not been tuned.

## Reads that fail in a long overload

Step 4 below has since been [mended](bugs/reads-fail-in-overload.md), and the rest has not. `rate-60k`, which lasts 30 s, once had 93 failed reads, while `overload-80k`, which lasts 10 s, had none. That run's history was not kept. I played 2b9fbb7 with scratch counters in the client and
in the read queues, once at each of two rates, on hosts that had just given others slow runs. The checker passed on both, and no update was lost.

| | Reports a second | Commits' p99, ms | Reads' p99, ms | Failed reads |
|---|---|---|---|---|
| `rate-60k` | 42,221 | 1,035 | 428 | 0 |
| `rate-80k` | 44,409 | 1,129 | 3,745 | 732 |

So the 93 did not come back, and I take them for the same thing as the 732. The second run recorded only 57,973 reads of the 60,000 that it schedules. The lab records no read that is still waiting when the drill ends, so 732 is
probably too few.

**The cause is that the controllers' ration for small reads runs out.** A 4-core controller has one slot for them, and while it is pressed that slot works for 70% of the time, by the wall clock. The lab's 2,000 questions a second need three
answers each, or 860 a second from every controller. The ration therefore allows 0.8 ms for an answer. This is one controller, c4, in the second run:

| Seconds into the overload | Requests | Answered | Routes computed | In turns, ms | Resting, ms | For a route, ms |
|---|---|---|---|---|---|---|
| 3 | 87 | 81 | 704 | 200 | 0 | 0.28 |
| 10 | 116 | 112 | 986 | 426 | 0 | 0.43 |
| 20 | 127 | 119 | 1,040 | 670 | 65 | 0.64 |
| 23 | 139 | 70 | 636 | 686 | 251 | 1.08 |
| 26 | 40 | 15 | 609 | 681 | 286 | 1.12 |
| 29 | 42 | 14 | 727 | 754 | 287 | 1.04 |

1. A route's time in its turn grows as the overload lasts, which is why 10 s show nothing. I did not separate how much of that growth is searching with worn bounds, and how much is waiting for a core. Over the whole first run a route took 0.39 ms of its
   turn, and 0.18 ms of CPU, so more than half of what the ration is charged is not work. Of that CPU, 66% is the search and 17% is admitting versions to the bounds.
2. From about second 23, each of the three controllers whose counters I read was at its limit, and computed mostly 600 to 1,000 routes a second.
3. The client then makes it worse. Late answers make it ask more controllers, and its 32 slots fill, so batches grow from 9 questions to 64. One client's slowest batch went from 0.2 s to 5 s in six seconds.
4. A request that is left waiting runs into the client's 3 s limit for one attempt. The controllers that it asks next often say that the version is no longer held: at 44,000 reports a second the ring's bound on work keeps about one second of versions.
   Every failed attempt that I read had `deadline_exceeded` from one to five controllers, and most had `out_of_range` from the others. The second attempt then meets the reader's own 5 s.

It is not a refusal as busy, since no such error was seen and the door's waits were under 50 ms in all in any second. It is not the lab's reader either: the harness was at most 126 ms late.

**My wrong guess** was the bulk queue. Single questions that come within 12 ms share a request of up to 256, and over 64 is bulk work, which gets 4% of a core while a controller is pressed. The first run did show such requests, when the probes of its last cuts
began. But the second run collapsed with none in that queue. The flaw is real all the same: on the fake clock, against controllers that do no bulk work, 500 of 500 simultaneous reads failed, and none did once a gathered batch stopped at 64. I did not keep that change. It
would give one client with thousands of callers the small queue's 70% in a storm, and I had not measured what that costs commits.

| Design, neither built | What it should gain | What it risks |
|---|---|---|
| Charge a turn its thread's CPU time, and let a second turn run while the first waits for a core | Reads get the 0.7 of a core that the docs name, where they now get about 0.3. That is about twice the routes. | It takes up to 0.4 of a core from commits, on a machine that has about two. It moves the limit, and does not remove it. |
| In a lasting overload, answer at one version for a quarter of a second or so, kept in the ring for as long as an attempt lasts, and have the client keep to three controllers while all are late | No admitting between requests, no attempt lost to a version that has gone, and three answers for a question where the collapse asks up to seven. | Routes are that much older just when links are failing, and a cut would have to end the interval. Liars must not be able to bring that mode about. |

I would build the first, and with it the batches of 64, and measure both against commits' p99 with `lab/bench/timing/storm`.

## 120,000 switches at once

Booting switches are let in at the full rate only while no report has waited a second at the gate. Three tries were spoilt by the lab. The first ran a switch machine out of memory. In the second,
the library that shared the lab's sockets collapsed: each frame needed several hand-offs, behind hundreds of thousands of runnable goroutines. `lab`'s own batching replaced it. The third never counted as settled, because
among 40,000 switches some heartbeat is always under way; that no longer counts.

That third run was not checked, and I read one site's history. Nearly all of its 40,000 switches had signed their boots after 55 s, and their links after 80 s. The last to sign were pages of very large tables, until 105 s: the
largest has a million flows, and one switch may send 50,000 a second. So the boot finishes, but not in the 90 s wanted. Admission also swung: 16,000 switches came in within 5 s after 15 s of almost none, since a switch's work reaches the gate
a commit or two after its handshake. A rate that follows the delay smoothly would keep the queue shorter.
