# bulk-copies-spent-on-dead-homes

**Found by** a tester (a model), on the real programs, at 77c65aec, by pausing and cutting off pairs of controllers under a switch's load. **Area:** agents. It needs a race, so the case plays up to 20 rounds.

**How it showed.** Two of a switch's homes were paused while a bulk report was on its way. The switch's neighbour then lost power. Five controllers were fresh and in reach, yet the link-down took about 4 s. In earlier forms of the case it took 8.0 and 14.0 s, once each.
Meanwhile the view had the dead link as up. The case showed it in 3 of 3 runs, by the second round; earlier forms did in 3 of 16 rounds.
With the agent of 13b75d06, the slowest of 19 rounds took 891 ms. In the control, with two other controllers paused, the slowest of 8 took 83 ms. With only the carrier paused, the slowest of 42 took 623 ms.

**Promise.** P4, with two controllers paused. P78, and P82: a link failure waits for nothing. **Class:** promise; routes use a dead link meanwhile. It is new since 13b75d06, with the fix of [table-holds-link-on-slow-line](table-holds-link-on-slow-line.md).

**Cause.** `report.mayCopy` (internal/switches/reporter/send.go) allows a bulk report f+1 sends, and then one each 6.4 s, on the ground that an honest controller's stream has it by then. It counts sends, and not different controllers.
The retries often go to one controller twice, since a grant or a return moves the carrier between them. The logs had 6, 6, 5 and 6, 5, 6 with c5 and c6 paused. No working controller then has the report, and the link-down waits behind it.
Only the turn to datagrams, 3 s later, or the 6.4 s ends that, and those copies may go to a paused home again: the 14 s had four sends in a row to one.
