# The record check and recoveries, at 7abe3d43

A model tester made these runs of `lab/recordcheck` on six busy cores. They say nothing of latency.
The tester added an upgrade and liars during recoveries to its own copy of the checker. Those additions were not kept.

| Seed | Controllers | Faults | Episodes | Breaches, and their cause |
|--:|---|---|--:|---|
| 7701 | 7 | drawn, with chores and lulls | 48 | none |
| 7702 | 7, lab | drawn, with liars | 46 | 1: `full-disk-looks-like-damage` |
| 7703 | 7 | an upgrade from 13b75d06 under load, then wipes and losses | 9 | 262 of the rule on writes' outcomes. The three that were read came before the upgrade, and the judge knows only the third rules. So that rule gives no verdict. The others held. |
| 7704 | 7 | drawn; `--rate` from 1 to 1,000,000, `--round-trip` from 1 to 60 ms | 34 | none |
| 7705 | 13 | drawn | 16 | 25 of a link down beside a revoked end; see below. It got stuck in `move+replace`, where the check waits for a controller that it has killed. |
| 7706 | 7, lab | liars throughout changes of operators, evictions, recoveries and crashes of the rest | 25 | none |
| 7711 | 4 to 10 | growing and shrinking, between recoveries | 49 | none |
| 7712 | 7 | drawn, with `--latency 10s` | 38 | only the two rules that assume 500 ms |
| 7713 | 7 | pauses, cuts and a blackout, each drawn from up to 200 s | 4 | none |
| 7714 | 7 | 120 switches, 900 large updates a second | 1 | It got stuck, overloaded. 1 of a short flap; see below. |
| 7715 | 7 | 72 switches, 400 large updates a second | 23 | none |
| 7716 | 9 | recoveries of several kinds, a theft, old disks | 17 | 8 of a link down beside a revoked end |

## False alarms of the judge

- An agent that restarts beside a revoked switch signs a "down", which the manual describes and the judge does not excuse (7705, 7716). One link of each run was traced.
- A link went down, up, and down again within 1 ms. The tag of the "up" was certified by the "down" already in the view, as P103 allows (7714).

## What held, once each

- After 200 epochs with 64 operators (a trust file of 728 KB), an old reader, a mirror, switches, a stopped controller and a wiped one all followed.
- An order that revokes 1,020 keys, with an absent controller, a mirror and a switch that had lost the controllers.
- An order that keeps no controller. Applying it again to a working folder and to an emptied one did no harm.
- Four loops of drains held up neither a revocation nor the removal of their own key for over 2 s.

## Seen, with no case

- `recover draft` lists a lost change's new switch as "switch number 3" in its links and services, though the change holds the name.
- `recover unseal --abandon` says "may vote again" and "its evidence is void" of a folder that has entered the order.

## From reading, and not run

- Blocks that `series.write` leaves out on a full disk are not counted as dropped, so no page may fire though an archive lacks them.
- A change that bears on routes is tied to the drains (`Judged`). On a large network, where judging is slow, a steady stream of drains might keep a policy or a revocation out.
- A block that is locked before an outage can commit a change long after the "two minutes" of `apply`.
- `Hold` with `Linearizable` may leave its hold in place if the read then fails as not current.
- A data folder that is deleted under a running controller may go unnoticed until its next segment or checkpoint.

## Not tried

Forks, void orders and moved folders under load; displaced services and `WatchServices` in the record; more than 13 controllers.
