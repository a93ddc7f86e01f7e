# The record check of source routes

A tester (a model) who wrote none of the product listed what the manual promises on the day that the forwarding was replaced, and ran the record check and the drills against it.
The programs were those of c23fda80. All runs were made one at a time, on ten threads that six other jobs shared, at a load of 110 to 200. They say nothing of latency.
**No run showed a wrong answer, a lost write or a misled packet.**

## The promises, and what judges them

The list is from the README, `docs/guarantees.md`, `docs/reference/paths.md`, the threat model and `docs/using`. Every test that `lab/docs/promises.md` names exists.
That page has one row for services' rules, and none for status, waits, constraints, or rules through a restart or a recovery.

"New" marks a rule that this check added. A dash means that the tool would pass a product which broke the promise.

| Promise | `lab/recordcheck` | `cairn-lab drill` |
|---|---|---|
| 1 to 3: agreement, evidence, saved | judged; not that a forger is convicted | judged; attribution only for a forger with no second lie in its lane |
| 4: refusal and stale tags; the 500 ms | judged; - | judged; judged apart, by the exit status |
| Reads: fresh, linearizable, never back | judged | judged |
| A write of services is atomic, ordered, conditional and saved once; conflicts and quotas | judged | judged, with one operation in a write |
| No mixture of rules loops a packet or misses a waypoint | judged after each rule that is set. During the run only for the one fixed policy, and for the changing ones at the end. | judged after each report and event, with backups. No policy changes. |
| A packet leaves by its service's port and VLAN, and keeps to its constraints | judged against *any* earlier put with that ingress | judged, but `gen` makes no tenant and no constraint |
| A diverse pair shares nothing | only at the end | judged, if the workload has pairs |
| A wider prefix takes no narrower one's packets | - | judged |
| Two liars make a switch install nothing | only by its effect. The liars push rules only for the operators' services, of which it has none to six. | by its effect, with thousands of false decisions a run |
| One honest home delivers a change; every service with a route carries | at the end. One of a pair may be down unjudged. | at the end |
| An agent never installs an older change after a newer one | only by its effect | only by its effect |
| `service status` says which services carry, and by what path | new: at every list, and exactly at the end | the exported paths, at the end |
| `protected`, `spur`, `unprotected`, `breach` and the reasons | - (but no `breach` at the end) | - |
| `put --wait` returns once the switches have the rules | new, through `WaitInForce`. Not that it ever returns. | - |
| A removed service's rules go | new, at the end. Not "at once". | its packets are no longer followed |
| A stricter policy takes effect at any one stop; `plan apply` says whether it is in force | - | - |
| Rules stay without a quorum, and through restarts and recoveries; a move loses no packet | - (services need only carry again in the end) | counted as `unprovoked`, which is no violation |
| Each hop has a backup; the paces and times of `paths.md` | - | counted |
| A stolen switch key gets the switch contested, and harms no other's services | contested: judged | counted as `unprovoked` |
| Gates, tags, filters, lost flows, dead agents, both directions through one firewall, `trace` and `audit` | - | - |

The dashes are left to `internal/controller/paths`' tests, `lab/cases` and the seeded trial on real bridges, none of which this check ran.
The widest gap is that **no tool with real controllers fails when a restart or a recovery breaks a working path**. So the tester read `unprovoked` after each drill.

## The new rules

They are in `lab/recordcheck/status.go`. `-plant` catches a planted fault for each of the three that judge the record. The comparison at the end has no plant.
Its first version failed run 7111: it took two services with the reason `no_mac` for wrongly down. The manual says that they count as down, so the rule was wrong, and now demands just that.
No put of the record check has a `to_mac`, so it never sees a service to a tenant's port carry.

## The runs

Each record check had `-switches 24 -think 120ms -rate 60`, and the first two `-lab -for 100s`.

| Seed | Episodes | Recoveries | Walks of packets | Statuses; waits | Verdict |
|--:|---|--:|--:|--:|---|
| 7111 | `lie=bad-route+lie=bad-route,loss/crash/ghosts,lie=censor+lie=withhold,island,ashes,steal-churn` | 3 | 2,052 | 6,512; 37 | held, but for that false alarm |
| 7112 | `lie=bad-route+lie=forge,steal,recover/epoch/rekey`, all seven killed, `loss/twice,strays,rewind`; chores | 5 | 1,980 | 6,985; 62 | held |
| 1 | CI's run `faults`, for 90 s, to try the new rules on it | 2 | 2,800 | 5,678; 68 | held |

Each drill had `gen demo --switches 300 --services 1000 --rate 200`, and `--writes 20 --reads 50 --rtt 10,20,25`. None had a violation, lost an update, or left out a service that had a route.

| Seed | Faults | Working paths broken | p99 with a quorum |
|--:|---|--:|--:|
| 7101 | `lies.csv` | 0 | 1,611 ms |
| 7102 | 30 s. Two push false rules, `jam` and `stuff` with the key of the busiest ingress, and one forges. | 14 | 1,136 ms |
| 7103 | 30 s. The same with a firewall's key and no forger, `--loss 2`, and all seven killed at 15 s. | 0 | 865 ms |
| 7104 | `lies.csv`. A third of the services have tenants, a fifth avoid switches, a tenth are in diverse pairs, and a twentieth are the reverse of another. | 0 | 2,570 ms |

A first start of 7101 ended at once, by a slip in the tester's script.

## One find

Both runs of `lies.csv` broke promise 4 at the same place, with no commit for 1.6 and 3.1 s. [Former flooders stay unheard](bugs/former-flooders-stay-unheard.md), as they did in the last release.
Two drills of `small`, with the seed 7105, showed that. They had no violation.

## What looked like a bug

- **The 14 paths of 7102.** The robbed switch is an end of just 14 of the plan's services, and of all ten that the result names. A contested switch carries nothing, as the manual says.
- **7104 never "settled"**, with 140 services off their routes and 52 unprotected. Neither count was traced. The first ignores constraints, and the manual lets a constrained service go unprotected.
- **11 reads of 7103 failed "with an honest controller connected".** The only errors in its record are those of dead controllers and "hold no certified version yet". The drill excuses reads until a process has started, and these took 0.2 to 0.3 s more to load. The times of the 11 were not checked.
- **The forger of 7102 was not convicted.** It also jammed, and the rule `attribution` passes over such a one. This was not traced.
- **`audit` listed "let in from a revoked or unplanned neighbour" in 7112**, at the spare links that the plan lacks. The record check's switches have no gates, and never report one shut. Its black holes, in one stale answer during a recovery, were not traced.
- **`-plant` missed both faults of P147 on 7111**, and caught them on 7112. Presumably they fell in versions that a recovery gave up, which that rule skips.
