# bulk-copies-spent-on-dead-homes

**Found by** a tester (a model), on the real programs, at 77c65aec, by pausing and cutting off pairs of controllers under a switch's load. **Area:** agents. It needs a race, so the case plays up to 20 rounds.

**How it showed.** Two of a switch's homes were paused while a bulk report was on its way. The switch's neighbour then lost power. Five controllers were fresh and in reach, yet the link-down took about 4 s. In earlier forms of the case it took 8.0 and 14.0 s, once each.
Meanwhile the view had the dead link as up. The case showed it in 3 of 3 runs, by the second round; earlier forms did in 3 of 16 rounds.
With the agent of 13b75d06, the slowest of 19 rounds took 891 ms. In the control, with two other controllers paused, the slowest of 8 took 83 ms. With only the carrier paused, the slowest of 42 took 623 ms.

**Promise.** P4, with two controllers paused. P78, and P82: a link failure waits for nothing. **Class:** promise; routes use a dead link meanwhile. It is new since 13b75d06, with the fix of [table-holds-link-on-slow-line](table-holds-link-on-slow-line.md).

**Cause.** `report.mayCopy` (internal/switches/reporter/send.go) allows a bulk report f+1 sends, and then one each 6.4 s, on the ground that an honest controller's stream has it by then. It counts sends, and not different controllers.
The retries often go to one controller twice, since a grant or a return moves the carrier between them. The logs had 6, 6, 5 and 6, 5, 6 with c5 and c6 paused. No working controller then has the report, and the link-down waits behind it.
Only the turn to datagrams, 3 s later, or the 6.4 s ends that, and those copies may go to a paused home again: the 14 s had four sends in a row to one.

**Fix.** A report keeps the controllers whose streams have had it. It may go to another until f+1 do, and one whose stream fails or that refuses it no longer counts. Before, such a failure bought one more send, which could go to a dead home too.

In 360 simulated runs with two homes down, four link-downs took 4.0 to 4.5 s. Those now take 0.6 to 0.7 s. The case was right five times of five, on a busy machine, and the slowest of its 100 link-downs took 1.4 s; in the other four runs, 0.9 s. Its control was right too.

**Not mended.** No standby has bulk, so a link-down behind it still waits out a timer for each dead home that is tried. Eleven of the 360 took over 500 ms.

**Cost.** Up to f more copies of a report. On the simulator's slow lines the link-downs took about as long as before, and the tables up to 6% longer.

**Test.** `lab/cases/agents/bulk-copies-spent-on-dead-homes`, and `TestALinkDownIsSavedBehindATableWhoseHomesStop` in lab/sim.
