# Switching the controllers to source routes

`controller/paths` had passed 1,000 seeds of its property test before any controller ran it. This is what wiring it in, and reading the 190 tests of the old deriver against it, still found.
The old deriver and `state/rule` stay readable at 381e064b.

## Decisions across an upgrade

A decision is signed under a new purpose and the version of the rules, and its seal is in a new field. A program derives under one version only, `decision.Rules`, so `Sign` needs no new argument.
Peers' signatures stay in the old field of the mesh. An old controller's is for a version of rules 3, which no new one decides, so the two can never be compared. It is dropped by its version, with no offence.

`dispatch/laying.go` went with no successor. It held back new services because each cost a report at every hop, and now each costs two or three. Slow commits still thin the rounds to one in eight.
Whether 5,000 writes a second now delay reports was not measured.

## Numbers

Under rules 4 a removed service's number is free at once: a tag binds the owner and both ends, so a late first switch cannot reach the next service with that number. That took the barrier out of decisions, the reporter and the agent.
Tombstones stay in the view for stored blocks, and those of rules 3 are swept by the next writes.

## The hand-over

| Option | Verdict |
|---|---|
| `anywhere` includes it | No upgrade step, but any application could again take passing packets round a firewall. |
| Only `switch=S:hand-over` | Built first. A grant for a whole network would have had to list every switch. |
| Also a term `hand-over`, stored as a site with a port and no place | Chosen. 5be4ffd7 reads it, so it can be granted before the upgrade is finalized. |

## What the old tests found

The new deriver had been judged by a property test, and by tests that its author thought of. Porting the old ones, and the cases on real bridges, brought back nine bugs that had been fixed before or could not occur:

| Regression | Fix |
|---|---|
| A half of a pair with a dark or missing port [kept the only way](bugs/dark-twin-keeps-only-path.md) | It yields. Only its ingress is parked: removing its egress rule would also remove the report of the missing port, and it would take the way again. |
| The first half by name [was offered the only way for ever](bugs/pair-waits-for-unplugged-twin.md), though its switch installed nothing | They take turns of 2.4 s by block time. Turns counted from the ingress rule's date were rejected, since giving up a move renews that date. |
| A half [stayed at a dead appliance](bugs/pair-stays-at-dead-appliance.md) | A route through one is no route for a pair. |
| A full egress [never got its second rule](bugs/new-firewall-waits-for-last-switch.md) | The switch reports `TableFull`, and a broken path's rule makes room. The old timer of 3 s would also have fired at a switch that was only late. |
| A [new last switch](bugs/new-last-switch-loses-packets.md) lost packets | See there. |
| A new policy took one commit for each 1,024 rules at a switch | A change has 4,096 removals, and up to nine parts are sent in turn. |
| A drain stopped the paths that start or end at a dead agent, since their links count as down and no route is left | A drain stops only a path that works by the view. |
| A block time that was set back froze every wait | A date that lies ahead counts as long ago. |
| The metric of wrong gates stayed at 0 | `fabric.WrongGates` reads them from ports and conditions. |

One is open: [false entries take memory](bugs/false-entries-take-memory.md).

## Pairs were not as slow as it seemed

"500 pairs take 22 s" was the time of the last change of any rule, which is a re-optimization. All that could deliver did so after 9.4 s. A pair was charged 256 searches, for the rare one that needs the long search.
Now it is charged 64, and only the first of a batch may search long. These are single runs of `BenchmarkStorm` with `-paths.services 4000 -paths.pairs 500 -paths.avoiding 2000`, on three busy cores. A round takes no simulated time.

| | All deliver after | CPU for the laying | Median round of the storm's first second |
|---|--:|--:|--:|
| Before | 9.4 s | 34 to 36 s | 66 to 76 ms |
| Charged 64 always | 3.1 s | 50 s | 152 ms |
| Charged 256 in a storm if it has no path, chosen | 3.1 s | 40 s | 134 ms |

I (a model) guessed that the second row's storm was dear because of 46 halves that can never have a path. The third row shows that they were a small part. A round now sees to four times as many broken pairs, and costs twice as much. A rare round sees to sixteen times as many, and the worst took 755 ms of CPU.

## The property test, with two liars

Decisions now pass the agents' own guard with real signatures. Two controllers bring them late, twice, never or to the wrong switch, and sign their own, which take the filters out. A planted third liar is caught.
Failures now include dark ports, dead appliances and full tables.

| Seeds | Failed | Cause |
|---|--:|---|
| 910,001 to 911,000 | 2 | The packet model took a backup at a number that is not in use, which no switch does. And the test did not know that a chain of former constraints has only 3 s. |
| 920,001 to 921,000 | 2 | The test did not know of a `max_cost` that a returning link exceeds. And [a real leak](bugs/former-class-takes-forbidden-backup.md). |
| 930,001 to 931,000 | 0 | |
| 940,001 to 941,000, at 0d8703b4 | 0 | |

A second history has two recoveries that lose changes. Its seed 40 found that a rule which waited for room in a full table could go in after a newer decision, when nobody wanted it. An agent now forgets such a rule at its next decision. Seeds 1,000 to 1,599 then passed.

So one real fault showed in a thousand or two, after several thousand had passed. More seeds would likely find more.

## The national storm, again

`BenchmarkStorm` with `-paths.storm 41` gave what it gave before these changes: 0.089 reports of rules for each of the storm's own, and outages of 6, 15 and 21 ticks at the median, p99 and worst. It decides every round, so rare rounds that repair four times as many gained nothing there, and its worst round rose from 326 to 471 ms of CPU.

Drills with real controllers showed two things that were [traced later](two-slow-spots.md). With a quarter of the services under constraints, the changes of rules for each update rose from 2.4 to 4.0 when pairs were sped up, in one run each. And seven controllers on five cores, with 100,000 services, installed no decision until their backlog had drained, 23 s after commits resumed.

## Not built

- **Bandwidth.** Every new path comes from `work.find` or `routers.between`. Admission also needs an order across one round's searches, which now run at once.
- **Ethernet lines.** `segment` has them. `fabric.ClaimOf`, the order of claims and a path for both directions do not.
- **New tags at a revocation.** That would lay every service in the network again. [The way past a dead agent](bugs/revoked-switch-reaches-past-dead-agent.md) was closed otherwise.
- **Repairs behind a dead agent.** Its links count as down, so the services that end there keep their backups and get no new ones mended. The old deriver went by the gates.
