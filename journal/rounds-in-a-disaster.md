# Rounds in a disaster

It follows [national-services](national-services.md), and replaces its figures for the hurricane.

## The problem

With 200,000 services and two crashes at each burst, traffic was [restored in 47 s at p99](bugs/repairs-lag-in-disaster.md). The guess was that controllers skip different rounds, and so seldom reach three signatures.

A scratch build logged each round's stages, steps and certificate. **The guess was wrong.** At a fifth of the size, on starved cores, a controller decided 55 rounds in the 20 s after the hurricane, and 46 were certified.
But each took about 350 ms, of which 40% went on taking in changes, and none could repair more than a round of 40 ms may.

The steps were also the wrong ones. A path ends at the first rule that is missing, so after a reboot all the rest counted as spare. It was laid again by a new route, or each of its switches had to acknowledge the break.
So 6,000 boots cost as much as the blow itself.

## The roofline

By the profile of that drill, a report costs the whole lab about 800 µs, and one more rule in it about 250, with its derivation by seven controllers. The storm leaves about eight of 32 cores.
The storm needs 550,000 rules, which would take 17 s of those even if they all shared reports. So this machine cannot restore 99% in a second, and what counts is fewer rules, in fewer reports, the cheapest first.

## What each change gained

These are from `lab/bench/paths`, with seed 6, one round in eight, commits of 150 ms and deliveries of 100. The first row's "before" had deliveries of 150, and twice the usual repairs in a round.

| Change | Size | Before | After |
|---|---|--:|--:|
| The next two rows, and rejoining: restored, p99; reports | Full | 13.7 s; 165,000 | 2.4 s; 122,000 |
| Repairs are queued by the switch where they broke: reports of labels | Fifth | 18,200 | 17,000 |
| A rare round does four rounds' repairs, and reviews for eight: restored, p99; settled | Fifth | 1.9 s; 65 s | 1.4 s; 20 s |
| All of a path's gaps are rejoined at once, at firewalls too, and it gets no repair besides: reports | Fifth | 31,000 | about 23,000 |
| Sweeps of bypasses ask only for acknowledgements that can come in time: those after the storm | Fifth | 69,000 | 17,000 |

The second and third were made together, and so was part of the fourth with the fifth. Some have no figure of their own: a change of only a link's protection no longer files its services again, a link's statements are cached,
a transit rule takes one allocation, and a round is signed beside the next. One gauge now tells reads, rounds and writes of congestion, and cheap rounds are no longer skipped.
With no services, a round compared two trees on five threads, even in a burst. It now reads nothing until the plan or Cairn's own flows change. The price is one reading of the whole view at the first service.

## Rejoining

The lost rule is set again, to lead to the rule that is left at a neighbour. The danger is a sweep that a switch takes late. No sweep takes a rule that a path leads to, but the view no longer shows where the lost rule led.
It may have led to a newer way whose switches were all emptied too, while the old way is being swept.

So the search goes through all neighbours whose tables may have been emptied since, by the date of the flow that an agent installs first. The path went on at one of the rules beside those. From where all of them meet, the rules are safe, and only the ones before need acknowledgements.
The property test fails in 2 of its 12 networks without that check. The argument does not cover a rule that someone deletes by hand while a liar holds back a sweep. That path would break, and be repaired.

| Not chosen | Why |
|---|---|
| The view keeps a booted switch's lost rules | It is exact, but changes what is stored, exported and checked. |
| The agent installs again what the view had for it | A stolen key could have reported those rules. |
| A mark at the last switch allows each sweep | Two more changes for every sweep. |

## Drills

`hurricane+crashes` with seed 6, on one 32-core virtual machine whose speed varies from hour to hour. The builds also differ by much other work, so the reports' gain is not this work's. Settling ran beside other jobs.

| Build | Loaded; then laid, s | Reports' p99, ms | Restored, p99 | Settled | Broken paths |
|---|--:|--:|--:|--:|--:|
| Before | 41; 36 | 507 | 47 s | 67 s | 0 |
| With the first rejoin | about 44; 23 | the disk filled | over 30 s | | |
| aa0115ec, while the host took up to 17 cores away | 42; 38 | 26,533 | 83 s | 112 s | 10 |
| 3162087b | 54; 29 | 378 | 7.9 s | 30 s | 0 |

**The first rejoin was slower than what it replaced.** It searched among the emptied switches for each service, and gave up where two neighbours had booted together. Slow rounds made more of those, until it took 1.2 s of each round. The model, whose rounds take no time, had shown none of that.

**The starved run found two faults of mine.** Seven paths were dropped at their first switch: a rejoin and a repair could both set that rule in one change. Three came to a dark link with no bypass: a path beyond a gap does not keep one from being swept.
I inferred both from the checker's descriptions, and each has a test that failed. The second is narrowed, not closed: it now takes a rejoin that is installed or reported 15 s late.

The one path that broke with 9fef2fc5 left no record. Reading found one way to it, which is fixed: a spare rule with a lost one's label passed for a moved link, and brought a drop. I do not know that this was the cause.

## What is left

In the drill of 3162087b, the blow's own repairs took about 3 s, in rounds of 300 ms. Once the switches booted, rounds took 400 to 900 ms, and about one in three was decided by too few controllers to count.
The model gives 7.1 s with one round in sixteen and a second from a version to its rules' commit, which is near that drill. In it I tried these:

| Change | Restored, p99 | Reports | Kept |
|---|--:|--:|---|
| None | 7.1 s | 198,000 | |
| Moves and bypasses wait for a backlog, and a path that waits to be rejoined gets no repair | 7.1 s | 181,000 | Yes, in 68c0c1ed |
| That, and successive rounds start a third of the queue apart | 7.6 s | 182,000 | No |
| Both, and half the rejoins in a round, so that fewer are repeated | 9.1 s | 197,000 | No |

So the length of that loop is the limit. Visits on several cores would shorten it where there are cores. Also, only a home that derived a round sends it. With two controllers down and two reading their rules, by arithmetic a ninth of the switches have none.

Laying applications' services is as it was. The table of the bypasses' rules stays apart from the deriver's slab, since it [has no pointers](flat-tables.md) by design.
