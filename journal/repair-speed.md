# What bounds a repair

[national-services](national-services.md) has later changes and figures.

With 100,000 services, traffic was restored in 3,369 ms at p99, against a target of 400. [pacing-paths](pacing-paths.md) traced that to a firewall that is cut off.

## The bottleneck

A scratch build logged each round's queues, steps and times. **The thread that decides rounds was never idle** while services were laid, repaired in bulk, or moved after the storm. With the firewall cut off, a round took 0.7 to 1.5 s, for a tick of 40 ms.

- Each path took a search of its own, on one core, and again in every round, since in a storm some cost changes in every version.
- While services were laid, reading the tree's changes was 9 s of the rounds' 20 s of CPU.
- Rounds go round nine places in a long queue. So a path that was laid could wait nine slow rounds for its turn.
- Every other repair waited behind those rounds. After the firewall's return, thousands of overtaken repairs went on as moves.

**The quarter's 816 ms** is the same kind of event. A firewall with 331 services is cut off in a burst. They are 1.1% of the hits, so they alone set the p99. The suspects were fetched decisions and credit.
Both occur in the storm, and their delay was not timed. But in a run that took 691 ms, the four rounds after the cut took 579 ms, of which 447 went on the repairs. Change 4 got under 400 with no change to the transport.

## The changes

| | Commit | Change |
|---|---|---|
| 1 | 008bbd26 | The trees are compared on all cores, with fewer allocations. So are the routes of repairs searched, and the ways round unsteady links. A path that has just been moved is not searched again. |
| 2 | 3a955682, 4c177287 | Paths whose new rules seem whole are visited first in every round. Filing a service is cheaper. |
| 3 | 44e19dee | A round's repairs are bounded at 4,096 steps, down from 16,384. In a storm it goes on with 128 moves at most. |
| 4 | d8f92c74 | Paths that lose a firewall between the same two switches share one search for a way through another. The bound is 8,192. **Taken back.** |

`BenchmarkFirewallCutOff` has 40,000 services on 1,200 switches, of which 6,927 lose their firewall. The five builds ran side by side, once, on a busy machine. The counts of rounds do not depend on its speed.

| Up to change | Laying: time in rounds | Mean wait, rounds | Firewall: time in rounds | Mean wait, rounds |
|---|--:|--:|--:|--:|
| none | 2,635 ms | 57.2 | 495 ms | 4.5 |
| 1 | 1,775 ms | 57.2 | 388 ms | 4.5 |
| 2 | 1,793 ms | 38.8 | 398 ms | 4.5 |
| 3 | 1,743 ms | 38.8 | 475 ms | 11.8 |
| 4 | 1,715 ms | 38.8 | 541 ms | 7.5 |

So **3 and 4 lose here**, where no cost changes and each route is searched once. Controllers that kept up with every tick would repair sooner with the old bound. Change 3 was kept for what the full drill shows.

The drills are those of pacing-paths, one run each with the logging on. The full network had four controllers and the quarter seven, on 11 cores. The load on the machine's other cores varied threefold, and it shows: small differences mean nothing.

| Network, services | Up to change | Laid in | Commits, p99 | Restored, p99 | The firewall's last path | Changes an update | Settled after |
|---|---|--:|--:|--:|--:|--:|--:|
| Full, 100,000 | none | 36 s | 827 ms | 3,369 ms | 5,942 ms | 0.97 | 46 s |
| Full, 100,000 | 2 | 27 s | 485 ms | 3,369 ms | 5,754 ms | 1.11 | 33 s |
| Full, 100,000 | 3 | 33 s | 264 ms | 3,369 ms | 4,328 ms | 1.15 | 37 s |
| Full, 100,000 | 4 | 38 s | 354 ms | 3,369 ms | 4,563 ms | 1.60 | 39 s |
| Quarter, 25,000 | 3 | 15 s | 154 ms | 691 ms | 718 ms | 0.75 | 24 s |
| Quarter, 25,000 | 4 | 7 s | 97 ms | 359 ms | under 400 ms | 0.78 | 20 s |
| Quarter, 50,000 | 3 | 21 s | 276 ms | 875 ms | 1,617 ms | 1.22 | 25 s |
| Quarter, 50,000 | 4 | 27 s | 160 ms | 708 ms | 875 ms | 1.34 | 27 s |

No run had a violation, or a working path that a change of rules broke.

Change 4 met 400 ms on the smallest drill. On the full network it gained nothing, and took the changes past their target of 1.35, probably since its paths are longer. So the code is that of change 3.

**Still missed:** 400 ms; 30 s to settle on the full network; 200,000 services in 30 s, which was not run; and a fifth more changes with twice the services. That is now 63%, and was 45%.
The two runs with 50,000 services changed their leader four and eight times, and laid them more slowly than the 18 s in pacing-paths. Neither was traced. Rounds on all cores may take time from commits where cores are short.

## What was not built

| Idea | Why not |
|---|---|
| A path keeps its rules before or after a new firewall, and the detour renames the label | Each rule could still be judged alone. But the kept ones would name a firewall that the packets do not pass. If the new one lost its role, only the detour's switches could stop the path, where now any one can. After a recovery, a first switch that is back could not tell either. And by arithmetic, 9,300 detours of six rules are still over a second's work. |
| A second path for each service, through another firewall | It doubles those services' rules, and the time to lay them. It would leave one turn for each, and is the likeliest way to 400 ms. |
| A broken bypass gets its new protection together with its new rules | That saves a commit. But if the old bypass comes back in between, the change breaks thousands of working paths. |
| Sweeps wait for the storm's end | That lowers the count of changes in a storm of 30 s, and saves nothing in a long one. |

**Changes grow with the services** since only reviews are paced. Repairs where no bypass can exist, moves off a bypass that is slow to be mended, and the sweeps after both are each for one service. Faster rounds get more of them into the storm.

## The national shape

At a fifth of its size (24,000 switches, 40,000 services, `--rtt 25,45,60`, four controllers) it ran to its end twice: before these changes, and after 3. Neither run had a violation or a broken path.
Both had overloaded cores, and rounds of seconds. They restored traffic in 16 and 27 s at p99, and settled after 44 and 35 s, with commits at 1.7 and 6.6 s. Those times compare nothing, and it has yet to be timed on enough cores.
