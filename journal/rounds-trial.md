# A trial of routes, rounds and shared calls

A tester (a model) tried three redesigns: routes off the contraction hierarchy, the pacing of rounds, and writes that share a call. The machine was very busy, so the times are rough.

## What held

- **Routes** equalled a textbook Dijkstra on 400 networks full of ties: grids, hypercubes, leaves and spines, and chains of rings or cliques. They had parallel and unvouched links, costs of 1 and 16,777,215, and up to three roles.
  Three readers shared 24 versions, each in its own order, and nested their avoid-questions. `TestAnswersDoNotDependOnWhatWasAskedBefore` keeps five networks, which also pass the race detector.
- **Decisions** were the same for a restarted deriver, one that skipped rounds, and one that took all. That was 10 networks of 48 to 3,300 switches, for 150 rounds each, with about 5,600 services, cuts, wipes and changes of roles.
  Most services were down at the end, so this tries backlogs more than moves. `TestRestartedAndSlowControllersAgreeUnderABacklog` keeps a short run.
- **Forwarding's property tests** found no fault with new seeds. One seed tripped the guard against an empty run in `TestMovingAPathLosesNoPacket`: its route differed for 55 rounds, and a review comes every 63.
- **Writes** were saved on real processes, with 48 switches and two controllers down. The grant allowed 1,000 puts a second. After a revocation midway, `put` named as many saved services as `service list` showed, in all four runs.

| Two controllers | Round trips, ms | 1 row: saved; carrying | 5,000 rows: saved; carrying |
|---|---|---|---|
| killed | none | 0.2 s; 0.4–0.5 s | 4.4 s; 11 s |
| paused, two runs | 25, 45, 60 | 0.2–0.4 s; 0.8–1.1 s | 4.5–5.3 s; 6–15 s |
| killed, in a storm of 160 events a second on 200 links | 25, 45, 60 | 0.3 s; 0.9 s | 4.5 s; never seen all at once in 90 s |

In a second such storm, 46 to 86% of the services were carrying at each look. Of 1,901 that were down at one, 1,565 were on a cut link, 276 were dropped at their first switch, and 60 lacked a rule. None had a bypass.
Four new policies there stopped 1,704 services within 2.5 s.

## What did not

- [in-force-ignores-applications](bugs/in-force-ignores-applications.md), fixed.
- [revoked-write-waits-for-silent-controller](bugs/revoked-write-waits-for-silent-controller.md), fixed.

## Not tried

A new policy while the log is so congested that only one round in eight is decided. Lying controllers. National size. Routes were held against Dijkstra on fixed wirings only; drains and rewiring were left to forwarding's tests.
