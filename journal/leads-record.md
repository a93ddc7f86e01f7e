# The record check: runs and leads

A model tester made these runs of `lab/recordcheck` on the programs of 0359c2ef, on three busy cores. They say nothing of latency.

| Seed | Controllers | Faults | Episodes | Updates | Writes | Reads | Breaches, and their cause |
|--:|--:|---|--:|--:|--:|--:|---|
| 9101 | 7 | drawn at random, with chores | 23 | 16,676 | 3,686 | 29,621 | none |
| 9102 | 7 | `loss` | 1 | | | | It got stuck. It shared the cores with 9101, and round trips rose to 140 to 250 ms. |
| 9103 | 7 | `loss`, `recover`, `remnant` with power cuts, `grow`, old disks, `pardon`, `replace`, `move` | 21 | 9,708 | 2,985 | 23,020 | none |
| 9104 | 7 | `withdraw`, `ashes`, `rewind`, `sleep`, `archive`; twists `hand`, `crash`, `ghosts`, `fewer` | 15 | 4,387 | 1,730 | 13,221 | none |
| 9105 | 4 | `race`, `withdraw`, `spoil`, `wipe-trip`, lulls; twists `twice`, `trip`, `wipe` | 20 | 7,995 | 1,330 | 14,538 | none |
| 9106 | 7 | `race`, lulls; twists `epoch`, `inplace`, `twice`, `wipe`, `trip` | 9 | 3,977 | 892 | 10,854 | 99, of the rules on writes. The judge took the kept version from an empty field. With that mended, the record passes. |
| 9107 | 4 | `ashes` from a backup older than a recovery, a pardon, a replacement or a move; `sleep` | 6 | 4,412 | 1,366 | 10,512 | It got stuck in `sleep/move/loss`, which leaves the sleepers no address that they know. So its archives and writes were not judged. |
| 9108 | 7 | 18 lies, beside cuts, pauses, wipes and old disks, with chores | 20 | 4,279 | 2,585 | 17,935 | none, and no plain or held read failed |
| 9109 | 4 | `loss/rekey`, `recover`, `pardon`, `sleep` through 12 epochs | 7 | 5,239 | 1,716 | 14,547 | 10 from `history-misses-orders-revocation`, and 1 from `old-interim-shown-again` |
| 9110 | 5 and 6 | `archive`, recoveries, `add`, `shrink` | 15 | 4,231 | 1,212 | 11,163 | 1: the check took an overruled objection for a refusal. That is mended. |
| 9111 | 4 | `archive` between recoveries | 40 | 2,964 | 2,341 | 16,303 | Four lasting gaps. The one whose files were traced led to `second-damage-never-mended`. |
| 9112 | 9 | `race` | 1 | 371 | 56 | 1,038 | It got stuck, with dials timing out. Likely the cores were starved, as it shared them with 9111. It was not repeated. |
| 9113 | 4 | the twist `absent`, with `hand`, `epoch`, `ghosts` and `inplace` | 16 | 2,874 | 1,806 | 13,576 | none |
| 9114 | 7 | `steal`, `full`, `oneway`, `remnant`, `split`, `mesh`, `ashes`, the twist `absent`, lulls, chores | 14 | 4,180 | 1,378 | 16,952 | none |
| 9115 | 7 | convicted liars, power cuts of all, `withdraw`, `steal-churn`, `loss/fewer`, `loss/wipe` | 14 | 3,649 | 1,198 | 15,292 | none |

## Leads

All but the first two come from reading the code, and were not run.

- A recovery's damaged view is written again under another name, but the damaged file stays. The mirror then warns of it every 5 s, for good (seed 9111).
- In seed 9110 it took 46 s until all six voted after a recovery. Three clusters shared the cores then. Nine controllers are in effect untested.
- An archive whose oldest view is newer than the version that an order keeps cannot make the recovery's view. The blocks between that and its leap should stay loose for good.
- `history` of the plan, or of an application, may lack the keys that an order revokes, as that of a link does.
- `recover draft` replays an archive only up to a damaged log, and does not name the damage.
- New controllers that joined under an order which is then drafted again cannot join the second. The error of `recover apply` says "draft another", with no word of that.
- A receipt whose version was given up, but whose change was folded into the recovery, is passed over by a later draft from an older backup.

The record check still lacks forks, void and superseding orders, liars during a recovery, moves to another machine, outages of over 90 s, and `WatchServices`.
It does not judge the logs. Those of eight runs with no liar were searched, and no mirror or controller blamed a member for more than a doubtful late entry.
