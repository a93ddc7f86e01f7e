# The first figures of source routes at scale

A model ran 02cb8ddb in turn with the release 5be4ffd7, the release first, on a 32-core machine that ran nothing else (AMD EPYC, virtual). Every run is here.

**Source routes cut the changes of rules by four to eleven times. On the reference network they meet the target for repairs, which the release misses. On the national network they halve the repairs' p99, which still misses by nine times, and the reports wait longer than under the release.**
No run lost an update, failed a read or had a violation. No change of rules broke a working path at 02cb8ddb.

## Method

The drills are `hurricane+crashes` and `many-services+crashes`, spelled out because `figures` keeps no profile on one machine:

```sh
cairn-lab gen national net --seed 9111 --seconds 30     # or: meridian --services 100000 --seconds 20
# net/faults.csv: leader and next crash at 5010, 15010 and 25010 ms, and all restart 3 s later
cairn-lab drill net --out out --rtt 25,45,60 --patience 5m --profile     # or: --rtt 10,20,25
go tool pprof -top -show 'cairn-sdn|gcBgMarkWorker$' out/profiles/controller-NAME-schedule.pprof
```

- Three pairs of each were planned. A national run takes 8 to 10 minutes, so there was time for **one national pair**, and two with 100,000 services. One pair shows no spread.
- All of those were profiled, which costs both sides something.
- The host withheld CPU unevenly, as the tables say. The release's national run lost a sixth of what it asked for, so its figures, and above all its load time, are worse than it deserves.
- The two sides have different judges of services, each its own commit's.
- Signatures ran on the AVX2 code.
- Not run: 5,000 writes a second, the national storm without crashes or without services, the grid failure, and lies.

Times are in ms unless marked. Bold misses its target. Cores and memory are of the controller that used most.

## National: 200,000 services, two crashes at each burst

Both runs exited with 3: safe, and over promise 4's 500 ms on a starved machine.

| Seed 9111 | Target | 5be4ffd7 | 02cb8ddb |
|---|--:|--:|--:|
| Median | | 343 | 327 |
| p99 | 300 | **1,723** | **2,252** |
| Worst 5 s | 500 | **2,372** | **3,074** |
| From a cut to a verified route, p99 | | 1,618 | 1,979 |
| Failed reads; lost updates; violations | 0 | 0; 0; 0 | 0; 0; 0 |
| Hits that a backup took; others | | 385,961; 162,513 | 301,316; 296,334 |
| `unbypassed_ms`: median | | 2,325 | 394 |
| p99 | 1,000 | **16,160** | **8,692** |
| `restored_ms`, p99 | | 13,978 | 7,460 |
| `unprovoked` | 0 | **2** | 0 |
| `overtaken` | | 59 | 159 |
| Changes of rules: in all; in the storm, for each update | | 1,085,519; 0.45 | 182,598; 0.04 |
| Reports a second in the storm | | 16,924 | 14,928 |
| Settled after, s | 30 | **63.9** | **41.8** |
| Out at the end; of those, with a route | | 498; 0 | 498; 0 |
| The network is certified, s | 40 | **207** | **120** |
| Then all services have a path; all backups are in, s | 10; none | 1.1; 10.8 | 1.3; 22.6 |
| From a start to the first vote, s | 3 | **7.4, 7.4, 6.9, 6.5, 5.9** | **3.5, 6.4, 7.1, 6.8, 4.7, 4.4** |
| Cores | | 3.2 | 3.9 |
| Peak memory, GiB | 2.5 | **4.0** | **3.4** |
| The simulated switches: cores; lag at p99 | | 7.1; 487 | 6.2; 145 |
| CPU that the host withheld, s | | 2,163 | 157 |

One of the release's six restarts had no vote on record. Services are laid while the network loads, so a slow load flatters the row after it.

## Reference: 100,000 services, two crashes at each burst

All four runs kept promise 4. Each cell has seed 9112, then 9113.

| | Target | 5be4ffd7 | 02cb8ddb |
|---|--:|---|---|
| Median | | 62, 54 | 72, 54 |
| p99 | 125 | **253**, **182** | **212**, **175** |
| Worst 5 s | 200 | **264**, 186 | **219**, 185 |
| From a cut to a verified route, p99 | 200 | **279**, **205** | **236**, **201** |
| Hits that a backup took | | 54,042, 73,443 | 124,486, 129,630 |
| Other hits | | 22,698, 32,564 | 15,941, 26,404 |
| `unbypassed_ms`: median | | 173, 233 | 72, 63 |
| p99 | 400 | **498**, **455** | 339, 236 |
| `restored_ms`, p99 | | 494, 454 | 149, 220 |
| `unprovoked`; `overtaken`; out at the end | 0 | all 0 | all 0 |
| Changes of rules in all | | 305,469, 274,258 | 63,305, 59,633 |
| In the storm, for each update | | 0.20, 0.22 | 0.04, 0.05 |
| Reports a second in the storm | | 5,395, 5,395 | 4,880, 4,897 |
| Settled after, s | 30 | 19.4, 19.1 | 24.6, 26.4 |
| The network is certified, s | | 9.5, 10.8 | 13.2, 12.3 |
| Then all services have a path, s | | 20.5, 12.3 | 13.7, 7.2 |
| All backups are in, s | | 28.6, 27.3 | 28.9, 22.4 |
| Slowest first vote, s | | 1.5, 0.8 | 1.1, 0.9 |
| Cores | | 2.6, 2.4 | 2.8, 2.6 |
| Peak memory, MiB | | 1,362, 1,375 | 907, 957 |
| The simulated switches' lag at p99 | | 30, 18 | 26, 18 |
| CPU that the host withheld, s | | 214, 1 | 205, 104 |

The latency targets are those of the storm without services. Settling, loading and cores got worse.

## Reference: no services, two crashes at each burst

`./figures --gen '--seed N' ./cairn-lab storm+crashes`, unprofiled, on a second such machine. The seeds are again 9112 and 9113; there was no time for the third pair. All four runs kept promise 4.

| | Target | 5be4ffd7 | 02cb8ddb |
|---|--:|---|---|
| Median | | 52, 50 | 48, 49 |
| p99 | 125 | **173**, **172** | **165**, **160** |
| Worst 5 s | 200 | 178, 174 | 172, 166 |
| From a cut to a verified route, p99 | 200 | 195, 199 | 182, 193 |
| Reports a second | | 4,778, 4,783 | 4,780, 4,784 |
| The network is certified, s | | 11.1, 13.4 | 7.3, 11.1 |
| Slowest first vote, s | | 0.6, 0.7 | 0.6, 0.6 |
| Cores | | 1.8, 1.8 | 1.8, 1.8 |
| Peak memory, MiB | | 525, 593 | 499, 507 |
| CPU that the host withheld, s | | 5, 3 | 2, 2 |

The release's earlier runs spread from 165 to 211, so this shows no loss, and no gain either.

## Reports of rules for each of the storm's own

The target is 0.1, and `result.json` has no such field. On the reference, services add 0.02 to the reports a second with either seed, and added **0.13** under the release. That leaves out rules that share a report with an update.
The national storm was not run without services. If every change of a rule had a report to itself, the figure would be about 0.07 at most. Repairs after the last event are outside that, and they were slow. [The simulation](deriving-source-routes.md), which decides at once, gives 0.089.

## Where the time goes

Each column is one controller's CPU during the schedule, in percent. Library code counts for the package that called it. It is the controller with the largest profile, and on the reference the seeds are 9113 and, for the restarted one, 9112.

| | National, 5be4ffd7 | National, 02cb8ddb | Reference, 02cb8ddb | The same, just restarted |
|---|--:|--:|--:|--:|
| CPU; over how long, s | 88; 29.7 | 91; 29.7 | 37; 19.9 | 36; 11.7 |
| The garbage collector's workers | 11 | 17 | 10 | 13 |
| `merkle` | 10 | 12 | 6 | 8 |
| `comb` (signatures) | 14 | 12 | 8 | 6 |
| `paths`, `fabric`, `segment`; or `forwarding`, `bypass` | 12 | 15 | 8 or 9 | 20 |
| `transport`, `datagram` | 10 | 10 | 7 or 8 | 6 |
| `route` | 4 | 3 | 7 | 6 |
| With callees: the deriver's `Derive` | 18 | 16 | 9 | |
| Its `index.advance` | 4 | 10 | 6 | |
| `Fabric.Advance`, for both of its users | | 7 | 4 | |
| `Census.Watch` | | 4 | 5 | |
| The live heap, MB | 1,444 | 1,338 | 333 | 320 |

Of the national heap at 02cb8ddb, `fabric` allocated 16%, `paths` 15%, `comb` 13%, `census` 9% and `pb` 7%.

## Bottlenecks, ranked

The shares are measured. What they do to the p99 is inference: no stage times were taken, and nothing was changed to test it.

1. **The national drill fills the machine.** The profiled controller used 3.1 cores and the busiest 3.9. Seven such and the switches' 6.2 make 28 to 33 of its 32, before the readers. The release had [a p99 of 366 to 389 without services](final-figures.md), so look first at what services add. The rules' reports are hardly the cause: eleven times fewer changes left the p99 no better. Run `lab/bench/stages` on such a history, and try controllers with 8 cores each, before tuning.
2. **A restart is dear, and comes every 10 s.** A restarted controller on the reference used 3.1 cores against another's 1.9, with a fifth in `fabric`, `paths` and `segment`. The deriver and the census each build an index from the view. On the national network the first vote takes up to 7.1 s, and the next two crash 7 s after a restart. The quorum may then wait for one that is still catching up, which would explain the seconds of the p99. The p99 by second would show it.
3. **The garbage collector** is the largest single item, and grew from 11% to 17% with a smaller heap: half a core for each controller. So either more is allocated, or the new indexes hold more pointers. An allocation profile was not read.
4. **Keeping the indexes current costs more than deciding.** `index.advance` is 10 of the deriver's 16 points, and was 4 of 18. The census adds 4 or 5 with a fabric of its own, and 9% of the heap, though no reader of the drill asks for the services' status. Sharing one fabric, or counting less often in a storm, would spare most of that.
5. **`Fabric.WrongGates` takes 5% on the reference network**, half as much as all of `Derive`. It is not among the national profile's top, where switches have few links. The deriver's index calls it, and the count feeds a metric.
6. **Half of the national hits find no backup**: 296,334, against the release's 162,513. Their median is short, so the p99 of 8.7 s is a tail. Whether that is restarted derivers, pacing or the reports' own delay is not known. On the reference, backups take 83 to 89% of the hits, against 69 to 70%.
7. **What was there before:** Merkle trees, signatures and sockets take a third, as they did. The tree's share now includes the indexes' reads: `node.kind` alone had 3% after a restart.

While the reference network loads, route searches take 20%, the collector 10%, and `merkle` and `comb` 8% each. The national load's profile was not read.
