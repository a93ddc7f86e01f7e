# 200,000 services in the national storm

## The problem

The first whole hurricane with services ran on separate 8-core machines, with two crashes at each burst. Loading took 132 s, commits 4.8 s at p99, and restoring traffic 69 s.
A restarted controller needed 12 s of CPU to read the rules, so there were probably long times with fewer than three that could sign.

Whole drills are too dear to repeat, and on busy cores they compare nothing. So `lab/bench/paths` plays a workload against the real deriver, view and judge, in simulated time. A commit takes 85 ms in it, a delivery 50, and a round nothing.
Its counts and waits are the same on any machine, and its waits are a floor. Its CPU times are single runs on busy cores, and include one view and the switches.

## The roofline

A report costs seven controllers and its switch about 570 µs in all, with its decision and receipt. One more rule in it costs about 95. Both are estimates from a profile.
There were 2.3 rules in a report while laying, and 1.5 in the storm, where the rules' reports were as many as the storm's own. **So reports were the cost, and not rules.**

Laying needs 3.5 million rules, and about five reports from each switch: 600,000. The hurricane stops 66,000 services at once, and its repairs take over 600,000 rules in 13 s. No pace that leaves the log to the switches restores 99% in a second.

## What each change gained

The model, at full size unless it says a fifth, with 30 s of storm and seed 33. The rows marked * were made together, but each has a count of its own.

| Change | Before | After |
|---|--:|--:|
| [Routes from a hierarchy](route-hierarchy.md): µs a route | 110 | 21 |
| * A new path's far half is laid in the order of last switches, and its near half in that of first ones: reports | 1,523,000 | 790,000 |
| * In a storm few rules are swept: reports; changes an update | 674,000; 1.64 | 482,000; 1.33 |
| * Repairs are queued in a scattered order: restored, p99 | 5.5 s | 1.5 s |
| Rivals get only the work that is left, and few in a storm: restored, p99; reports | 1.6 s; 477,000 | 1.3 s; 440,000 |
| The index is rebuilt on several cores, with the bypasses' state made smaller too | 10.9 s; 730 MiB | 3.8 s; 624 MiB |
| After a storm, a round also reviews for those that it may replace, and sweeps wait: settled, at a fifth, with one round in four | 62 s | 21 s |
| All: the storm's CPU | 183 s | 64 s |

Three more have no figure of their own, since the model has no congestion: rounds on half of the cores, one round in eight while reports are backed up, and little laying while the network boots.

- **The order of repairs** was the surprise. Rounds start at nine places in the network, but a disaster is in one. So seven of nine ran on to the same first services, and repeated each other.
- **Waiting sweeps are not saved,** only moved to a calmer time, though they need fewer acknowledgements. In a storm that never ends the tables hold a quarter more rules, and the changes are as many as before.
- Letting moves pass the sweeps went wrong twice. A fork that never turned gathered the rules of eight ways. The cure for that left some services on a bypass for good, waiting for a sweep that waited for the link.
- The model also found [drop-follows-repair](bugs/drop-follows-repair.md).

## Drills

Seven controllers and 30 s of storm. The reference (`gen meridian --services 100000 --seed 31`, `--rtt 10,20,25`) was played three times for each commit, in turn, on an idle 32-core EPYC.
The commits also differ by much other work on ordering and delivery.

| | 83f524e4 | ed843186 |
|---|--:|--:|
| Loaded in, s | 19.7, 22.5, 16.2 | 12.6, 16.5, 18.2 |
| Then all have a path after, s | 17.5, 23.2, 20.5 | 15.4, 8.2, 5.7 |
| And their bypasses too, s | 22.4, 28.7, 24.8 | 30.6, 21.4, 19.8 |
| Commits, p99, ms | 398, 677, 242 | 170, 169, 227 |
| A controller's cores | 2.5, 2.4, 2.6 | 2.1, 2.1, 2.2 |
| Restored, p99, ms | 3,369 in each | 3,369 in each |
| Changes an update | 1.04, 0.89, 1.45 | 1.04, 1.12, 1.10 |
| Settled after, s | 35.4, 34.3, 31.2 | 32.1, 26.6, 24.6 |

A fifth of the national hurricane (`--rtt 25,45,60`) ran once in each way, on 14 cores, before the last changes. Its paths were laid within the load.

| Faults | Loaded in | Commits, p99 | Restored, p99 | Changes an update | Settled after | To the first vote |
|---|--:|--:|--:|--:|--:|--:|
| None | 28 s | 210 ms | 1,397 ms | 1.19 | never: three paths, probably those left on a bypass | |
| Two crashes at each burst | 22 s | 413 ms | 2,188 ms | 1.22 | 19 s | 0.7 to 1.3 s |

No run had a violation, or a path that a change of rules broke. The whole national drill is not among these.

## What was not kept, or not built

| Idea | Why not |
|---|---|
| Twice the repairs in a round | In the model the reference's p99 falls from 1,281 to 761 ms. But real rounds already outlast their tick then, and a round's reports would come in bursts of twice the size. |
| Only one home sends a decision | It would save a sixth of a report's cost. But with two down and two reading their rules, over half of the switches would wait for a second try. |
| A booted first switch gets its drop and its path in one round | It saves one commit of four for the slowest class. The view does not show since when the rule has been missing, which the use of old rules needs. |
| Searches leave out a firewall that is cut off | I guessed that the stale bounds made those repairs slow. A route took 32 to 50 µs before, and 27 to 42 after. |
| A second path through another firewall | It adds a quarter to the rules and to the time for laying. Turning 9,300 paths would still take about 400 ms. |

## Still missed

- **Restoring.** Even the model takes 1.3 s at p99 in the hurricane. On the reference it takes 1.3 s over 30 s of storm, and 0.7 s over 120, both for [a lost firewall](bugs/lost-firewall-slow.md).
  Real drills still take 3,369 ms, which is how long the firewall is away. In one on 14 cores, a round's rules came only every 300 ms, and no report had over 76 of them, which is a switch's resting credit.
  Whether slow rounds, the congestion rule or that credit sets the pace was not traced.
- **Commits** beside 100,000 services take 170 to 230 ms at p99, against a target of 65.
- **Twice the services** make 75% more changes on the reference: 0.81 and 1.42 an update over 30 s. Each repair is for one service. Over 120 s, 100,000 services take 0.65.
- **Settling** waits for the holds of unsteady links. After 120 s of the reference storm, 112 services kept off such links for over 50 s.
