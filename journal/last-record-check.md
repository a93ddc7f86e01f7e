# The round's last record check, at 15d477bd

A tester (a model) who wrote none of the code made these runs of `lab/recordcheck`, one at a time, on six cores of a busy machine. They say nothing of latency.
The commits from 15d477bd to c2810870 change no program. **No run showed a bug in the product.** One run failed, by a false alarm of the judge.

| Seed | Controllers | Mode | Episodes | Receipts checked | Writes checked | All checks | Verdict |
|--:|---|---|--:|--:|--:|--:|---|
| 9101 | 7 | drawn, with chores and lulls; three recoveries | 16 | 24,208 | 3,414 | 1,228,521 | held |
| 9102 | 7, lab | drawn, with liars; thefts, `ashes`, `rewind` | 18 | 35,922 | 6,143 | 1,422,641 | held |
| 9103 | 7 | restores, old and empty disks, and eleven kinds of recovery episode, with chores | 20 | 27,790 | 3,781 | 1,683,581 | held |
| 9104 | 9, lab | drawn, with liars, chores and lulls; 24 switches, 100 updates a second | 25 | 14,269 | 1,646 | 849,260 | held |
| 9105 | 4 to 7, lab | growing and shrinking, between liars and recoveries | 18 | 22,072 | 3,318 | 952,597 | 3 breaches, all one false alarm |
| 9106 | 7 | faults of up to 20 s: full disks, thefts, one-way links, sleepers; 300 updates a second | 8 | 41,339 | 5,041 | 1,192,646 | held |
| 9107 | 7, lab | an even 400 updates a second; slow leaders, forgers, equivocators, false snapshots and routes | 10 | 45,778 | 5,015 | 1,016,688 | held |
| 9108 | 7 | two disks full for 55 s; an even 500 updates a second | 1 | 34,982 | 3,522 | 766,399 | held |
| 9109 | 7, lab | drawn, with liars and chores | 15 | 17,553 | 2,883 | 632,033 | held |

The load is 40 switches and 200 updates a second unless a row says otherwise. A first start of 9103 ended at once, since the tester asked for `-ballast 30` and a flow has at most 16 actions.

**False exits.** No log has "has lost a file while in use", in 606 starts of controllers, through checkpoints, restores and recoveries.

## The false alarm in 9105

Three reads within 0.7 s showed the link s13–s23 down, against "what is saved stays". The archive shows why. s23 was revoked, the link got a new cost, and s13 signed "down" 0.4 s later. The link returned once s23 had a new key, as `docs/reference/view.md` says.
`mayBeShunned` excuses this only if the link names the revoked end as still up. This link was unplanned, and a link that is neither planned nor up is not described at all.
With the excuse widened to unplanned links, the same record has no breach. Only the tester has checked that change, and every verdict above is the unchanged judge's.

## What the checker judges

| | Promises |
|---|---|
| Judged, most of them only in part | P1 to P3, P8, P11, P13, P21, P23 to P25, P32 to P37, P39, P40, P42, P48 to P52, P54, P55, P60, P61, P66 to P68, P71, P72, P76, P82, P85 to P87, P103, P108, P129, P132, P133, P137 to P141, P143, P144, P147, P148, P151, P155, P156, P161, P165, P171, P172, P174, P182, P188, P189, P228. Of P4, only that nothing is saved or fresh without a quorum. |
| Counted, not judged | Failed plain and stale reads (P4, P51); held reads, `cairnctl`'s reads and backups (P57, P64, P178) |
| Not judged | All others. Among them are latency and scale (P4's 500 ms, P5, P7, P9, P14 to P18), that a forger is always convicted, forks (P47), Open vSwitch and routers (P88 to P101), bypasses and filters (P120 to P128), `trace` and `audit`, the console, BGP-LS, upgrades, input files, limits, alerts and most of security. |

`-plant` on the records of 9101 and 9104 caught every planted fault in one or the other, but for the two on a full disk's exit, for which neither has an event.
On 9104 alone it missed three: links down though their frames came, a kept memory, and a missing drain. So one run's "held" may be empty for those rules.
A short `full` episode tests little, since the log has room made in advance. Only 9108 had exits on a full disk: 63, each with 1, the file and the cause.

`audit`, which is not judged, listed leaks at one version in 9101 and at one in 9104. Read again from the archives, those and others at a nearby version were gone within 30 versions. The one in 9101 was gone within 0.2 s.
By their look they are old rules just after a write, which the tester did not confirm. Its bypasses and missing fences were not traced; the checker's switches have no fence.

## The seeded trial

The settings are those of [leads-nameplates](leads-nameplates.md).

| Seed | Cores | Faults | Frames | Verdict |
|--:|---|--:|--:|---|
| 81 | six | 49 | 125,292 | right: no stray packet, and every service carried in the end |
| 82 | six | 48 | 124,343 | right, likewise |
| 82 | one, shared with three busy loops | 71 | | none: it met the tester's limit of 330 s |

So the services that stayed down on an overloaded machine did not do so on free cores, once for each seed. The starved run had no verdict 50 s after its last mend, so it was probably still waiting for all services to carry. Its bridges logged hundreds of late BFD messages meanwhile. That fits overload as the cause, and does not prove it. A seed fixes the faults' order but not their timing.

## Leads

- `seeded-trial`, seed 82, on one core beside three busy loops, had no verdict 50 s after its last mend. Take the load away at that point, and see whether every service returns. An unsteady link is avoided for up to 768 s.
- `audit` listed leaks for up to 30 versions in record checks 9101 and 9104. In one, a service with no port at s1 took packets from a tenant's port. Compare with the writes just before, and try it on real bridges.
- The record check's `full` episodes of the default length made no server exit in these runs, so its rule on that is mostly idle.
- `mayBeShunned` does not excuse an unplanned link beside a revoked end. The judge was left as it is.
- Not run: forks, upgrades, more than nine controllers, and 5,000 updates a second.
