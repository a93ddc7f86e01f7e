# Judging source-routed services

## The problem

`lab/check/convergence` reads a rule at every hop, and source routing lays none. `lab/check/delivery` is its successor, by an engineer (a model)
who wrote none of the new forwarding. It has the same inputs and figures, and its own code for entries, links' numbers and routes. [The drills](drills-on-source-routes.md) now use it.

## Choices

| Question | Choice, and why |
|---|---|
| When does a bundle work? | Only if every live member does, and keeps to the constraints, since each takes some flows. The cut of a member counts as bypassed. That raises `bypassed` and lowers `restored_ms` against the old design, in which a service had one link. |
| When does a switch that has lost power forward? | Once it reports so. Its links are lit before, which pulls packets off a backup and loses them. Those short waits are in `unbypassed_ms` by its definition, and could flatter it, so `Relapses` counts them. |
| Is a moved service's old rule a fault? | Not if an earlier holder of the claim allowed the journey. It counts as out. A pair that has been put again is judged only at the end. |
| A put that carries at once | It waits 0, as the manual defines. The old judge counted it until its removal, or not at all. |
| Routes for `off_route` | The old judge asked the product's router, as the deriver does. At 12,000 switches, a plain search from both ends made the judge take 8.3 s. With rings and spurs contracted first it took 2.2 s. |

## Measured

- On 400 meshes of 12 switches, with late decisions, the judge and `fabric.Status` gave every service the same path after each round of the storm, and no journey was unsafe.
- `go test ./lab/check/delivery -run '^$' -bench Hurricane -benchtime 1x -switches 120000 -seconds 10` has 200,000 services, 54,052 events and 753,861 reports.
  The judge took 45 s on two shared threads of an AMD EPYC, in one run. The process, with the deriver and the view, peaked at 3.5 GiB.
  No working path broke, and 39 of 95,361 waits were relapses. The services settled after 31.1 s, against a target of 30, though commits there take no time.

## Found in the deriver

1. **A late repair breaks a path that has healed.** A service that the view shows as down gets a new chain and its turn in one round, or is parked.
   If it works again before the ingress takes that step, the step stops it until the egress has its rule. That happened on 3 of the 400 meshes:
   `go test ./lab/check/delivery -run Derivers -v -seeds 100` shows 45, 61 and 83. In two a transit switch came back. In the third, the last repair's egress rule was still on its way.
   The deriver was mended, but for [the half of a pair](bugs/healed-half-is-stopped.md), and the test fails on any other.
2. **A class is 32 bits of a hash that a reader can compute.** So an application could search for constraints with another tenant's class, and have backups laid which that tenant may not take. This is from reading, and was not tried.

## Limits

- The waits' "has a route", and "could have a bypass", leave out constraints and partners. So a service on a lawful detour counts as off its route.
- `max_cost` is judged at planned costs, and without backups. Ethernet lines are not followed, since `services.csv` has none yet.
- Links keep the founding plan's numbers, and policies do not change. An agent that restarts with its table whole is taken to keep every entry and condition.
