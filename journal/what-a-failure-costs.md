# Simulating every failure, and cheaper previews

All times are CPU seconds on a shared 32-core machine under heavy load, so the wall times said little.

## simulate

A dry run searches for every service, so one for each of the reference network's 226,821 failures was out of the question.

- A service with no constraints has a route exactly when its ends are in one connected part that has its policy's roles. It needs no search, and no witness route.
- Bridges and cut vertices would do for links and switches, but a duct cuts several links. Random labels on the cycle space would do for ducts, with a chance of error. Neither was built. Halving the list of failures over a union-find whose joins are undone is exact, and is the same for all three kinds. Only the smaller pieces are read, and the largest if it has lost a role.
- A service with constraints can be lost only to a failure on its route. All those failures are tried at once, and their number is halved until there is a route, which clears every failure that it avoids.
- That is not monotone: a link that nobody vouches for comes last whatever it costs, so more failures can give a service with `max_cost` a route that fewer do not. A route over such a link therefore clears no other failure.

| Network | Failures | That lose a service | CPU, one run |
|---|---|---|---|
| Reference, 100,000 services, against four running controllers, with the reads | 226,821 | 8,940 | 3.0 (2.3 s of wall time) |
| The same, the computation alone | | | 0.7 |
| With 200 pairs and 200 `max_cost` | | 8,964 | 9 to 10 |
| National, 200,000 services, the computation alone | 507,489 | 108,528 | 2.6 |
| With 400 pairs and 400 `max_cost` | | 117,554 | 47 and 51 |

**Pairs are what is slow.** Runs with 10,000 and 20,000 pairs were stopped unfinished after 5 and 8 minutes of CPU. Four fifths of the national time is the full search for a pair, after the failures that moving one half did not survive. Most of that derives weights for each ban.
Moving one half first took the national case from 75 s, and gained nothing on the reference. Untried: the links of one stretch of a ring are equivalent, so one search could serve them all.

A later profile, of 300 pairs on the reference network, had 56 ms of CPU for each. Seven tenths was the full search and a quarter the moving of one half, so local detours could save a quarter at best. Pairs were left as slow as they were.

The forest of `pieces.go` was not merged with that of `fabric.Obstacles`. One undoes its joins and keeps rings and roles, the other dates its joins. They would share about ten lines.

Capacity came later: see [foretelling who finds no room](foretelling-overbooking.md).

## Previews

Reference network with 100,000 services, seed 9904, three runs of each build. Tuning used seed 771.

| Change | What | Before | After |
|---|---|---|---|
| Keep the ways that a narrower network does not spoil | effect of a new floor | 9.8, 10.0, 10.3 | 5.5, 5.9, 6.0 |
| | effect of draining a core switch | 10.3, 10.4, 11.0 | 7.1, 7.5, 7.9 |
| One graph for both sides of a drain | the same | 7.1, 7.5, 7.9 | 5.0, 5.3, 5.4 |
| Skip unchanged services | describing a change | 0.75, 0.80, 0.96 | 0.04, 0.05, 0.05 |
| Seek only the harms | the check in `plan apply`, of a harmless change | 5.7, 5.8, 5.9 | 0.53, 0.57, 0.59 |

Against running controllers, the first two took a dry run from 21 s of CPU to 13, and `plan draft` from 19 or 20 to 12.

- Following a contraction hierarchy, as the controllers do, gained nothing (10.0 and 9.7 s against 9.8 and 10.5). The profile showed searches still, after a contraction that was given up.
- A way could not be carried into the network without its deaf switches while any link was shut. The search avoided a link both ways that was shut one way, so it could miss a route that ends at a deaf switch. The property test found that. That has since been [fixed](bugs/preview-misses-route-to-silent-switch.md), and ways are now carried in that case too.

What is left is one search for each service, about 50 µs, which the count of moved services needs. A change that both adds and removes links, or alters a policy or role, still takes two.
The change's file is as large as it was, 13 MB with 100,000 services, as it carries the plan and the links for a signer with no connection. A dry run still reads the links twice.
