# outage-drains-slower

**Found by** the tester who checked the record at full size (a model). It is a regression within [backlog-after-outage](backlog-after-outage.md), and is listed under that.

**How it showed.** dc1 was cut off from 4 to 8 s of the reference storm. On an idle machine, in turn, the backlog then drained in 1.2, 0.9 and 0.9 s at 8d4d74e, and in 3.1, 1.7 and 1.4 s at 76c9083.
Nothing was lost, and no read failed. Another model traced the switches' extra CPU, 3.5 cores against 2.9, to 8640d6a.

**Cause, in part.** I counted in a build with counters, with a cut from 3 to 7 s. Dials and handshakes took 40% of the switches' CPU in the backlog, and handshakes a fifth of the controllers'.

- Every switch has a home in dc1, so none was refused by all three, and all went from scout to scout, also during the backlog.
- Half of the scouts were in dc1. Their dials were repeated twice a second, so all of them connected as the cut ended.
- The homes let backup calls in at the full rate during the backlog. Link-downs overtake, so the quickest commit looked well, and the gates of dc1 were empty.

**Fix.** A switch whose f homes say that they are stale keeps its scout for 4 s. The first scout comes as early as ever, so two liars cannot bring back [dial-caught-by-power-cut](dial-caught-by-power-cut.md).
A scout's hanging dial is left to TCP. A home treats backups as spare calls until 500 ms after an outage.

| Build, in one run each | Scouts in the cut | In the next 1.4 s: scouts | dials | calls | handshakes |
|---|---|---|---|---|---|
| 8d4d74e | 0 | 0 | 545 | 8,616 | 1,995 |
| ad8365d | 17,961 | 3,476 | 4,990 | 14,622 | 2,507 |
| A trial of these rules | 11,200 or so | 260 | 2,103 | 12,601 | 1,842 |

**Still open.** The times were taken on 12 cores of a machine whose other cores were busy, and one build's differ by a factor of three with that load. Only figures of one row can be compared, and the first row's were not taken in turn.

| Drained, s | 8d4d74e | ad8365d | With the fix |
|---|---|---|---|
| While the network booted in 8 to 13 s | 1.4, 1.3, 1.1 | 2.2, 2.4 | 1.6, 1.5 (the trial) |
| While it booted in 15 to 27 s, in turn | 3.2, 2.9, 2.7 | 5.7, 6.6 | 6.4, 5.1, 4.5 |
| The same, later | 3.6, 2.4 | | 5.3, 6.4 (with the busy gate, below) |

So with CPU to spare most of the gap has gone, and on starved cores nearly none. There the calls are not the cause: in the first 1.4 s only 200 to 300 handshakes were made, the controllers took more CPU than those of 8d4d74e
while they committed under half as many reports, and the switches were resumed later. I did not find why. One lead: since bc517da the report after an overdue one goes to all homes however much later it comes, and in the storm's
first second I counted 1.0 to 1.4 copies for each report, against 0.2.

**That lead was right to follow**. The haste is for changes that waited behind the overdue report, so it now lapses after 120 ms (`TestOnlyAReportThatFollowsAnOverdueOneAtOnceGoesToAllHomes`, seen to fail without that).
I did not time it alone. With all of these fixes, on an idle machine and in turn, a cut from 4 to 8 s drained in 1.01, 0.91, 0.90 and 0.89 s at 8d4d74e, and in 1.34, 1.33, 1.22 and 1.52 s at 30466cf. The switches took 3.4 to 3.8 cores, and 4.1 to 4.7.
What is left may be the price of the first scouts and of receipts that wait for five disks. Nobody has shown that.

**What failed.** Holding backups for as long as the gate stays busy after an outage gained nothing. The drill of [only-silent-homes](only-silent-homes.md) failed once with it, on a starved machine, so I took it out.
No scouts at all while two homes are stale: 1.6 s, no better, and liars could use it. Holding back all calls through a surge: 1.3, 1.3 and 1.5 s, but a switch with two lying homes would wait up to 2.5 s after the backlog for its third.

**Cost.** After an outage, a switch that needs a new connection to get past two liars waits 500 ms, unless it is among the 75 a second that always get in. A switch whose homes were removed tries a new scout every 4 s at first, where it took 1 and 2 s.

**Open files.** Scouts cannot take a controller past its bound on connections, since every accepted one counts. But waiting scouts could fill a third of it, and a full home turned any newcomer away. The newcomer now displaces a waiting backup, idle or spare call.

**Tests.** These count work: `TestAnOutageAndItsBacklogCostASwitchOneScout` in `reporter`, `TestAScoutIsDialledOnceWhereAHomeIsDialledAgainAndAgain` in `agent`, and `TestBackupCallsWaitOutTheStartOfABacklog` in `gateway`.
None shows the gap that is left.

**With no sessions.** Scouts and their tests are gone. `TestAnOutageRefusesWritesAndItsBacklogDrainsInASecond` in lab/sim holds the outcome.
