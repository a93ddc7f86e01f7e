# What a round works on

[repair-speed](repair-speed.md) and [national-services](national-services.md) have later changes and figures.

## The problem

With 100,000 services on the reference network, a cut reached a new path in 7.8 s at p99, and the rules' own reports were 2.7 for each update offered. Laying 200,000 took 436 s.
Every round walked all switches, and any change of the plan all services. And whatever bounds the work must be a function of the version, or no f+1 controllers sign the same.

## What was chosen

| Part | Choice | Instead of |
|---|---|---|
| A cut | Services stay on the link's bypass. Each port that carries paths has one record, so a cut costs a look at its own paths and no search. | A repair for each service |
| No route | The path stays. A search outwards from the service's ends finds their island, and the service is parked until a link there returns. That is only a cache: a parked service would have had no work. | A drop, and a failed search in every round |
| Moves | 100 reviews a second in a storm, and all in 2.5 or 7.6 s after it. A storm is read from the times of the ports' statements, which the view has anyway. | One rate, which is either too much for a storm or too little for the 30 s after it |
| A long queue | Successive rounds start at one of nine places, and stop at a bound on their steps. A place is revisited after 360 ms, and gets no further until its rules are reported, so the switches set the pace. | The head of the queue, which repeats each step three or four times; or a place that the version picks, at which a service waits twice for a lucky visit |
| The plan | The tree's diff names the services and switches that changed. Paths are filed by port, since rewiring renumbers links. | Building the index again |
| Slow rounds | A controller takes the rarest tick among up to 128 rounds that it has missed. All periods are odd, so skipping starves no service. | Among four. Three controllers whose rounds took 10 to 30 ticks then went over 5 s without a common one (`TestSlowControllersDecideTheSameRounds`). |

The right-hand column is the old code or an idea, and the parts were not timed one by one.

Some work still grows with the network. A rewiring looks up every port that carries a path. A change of a policy, role or region reads again the services of the regions concerned. Reviews look up every route
once a period if any cost has changed, since nothing cheaper tells which routes a cheaper link improves.

## Figures

`meridian` with 30 s of storm and `--rtt 10,20,25`, one run each. All controllers and switches shared 11 cores of a 32-core machine whose other cores were busy. The full network needs about 28, so its latencies say little.
"Quarter" has 3,000 switches and 1,250 updates a second (seed 32); "full" has seed 31. Only the first full run had 2,000 reads a second, and the others 500. Laying counts from when the network was certified.

| Network, services | Code | Controllers | Laid in | Commits, p99 | Restored, p99 | Changes an update | Broken by a change | Settled after |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Full, 100,000 | 35ea1100 | 7 | 52 s | 482 ms | 3,369 ms | 0.75 | 0 | not judged |
| Full, 100,000 | A | 4 | 44 s | 902 ms | 3,369 ms | 0.97 | 0 | 42 s |
| Full, 100,000 | B | 4 | 37 s | 381 ms | 3,369 ms | 0.99 | 0 | 34 s |
| Quarter, 25,000 | A | 7 | 8 s | 65 ms | 374 ms | 0.73 | 0 | not judged |
| Quarter, 25,000 | 747f9cc8 | 7 | 11 s | 187 ms | 816 ms | 0.77 | 0 | 19 s |
| Quarter, 50,000 | 747f9cc8 | 7 | 18 s | 162 ms | 732 ms | 1.12 | 0 | 25 s |

A is 35ea1100 with the longer choice of rounds. B is 03c0e3ad, and from there on the switches use datagrams, so the rows differ by more than this work. The two runs that were not judged had a checker that overlooked
some bypasses. No run left a service out, or off its route.

**Missed:** 400 ms at p99; 30 s to settle on the full network; at most a fifth more changes with twice the services (45% more on the quarter, not traced); and 200,000 services in 30 s, which needs over twice the pace of B.

**The national shape,** at a twentieth (6,000 switches, 10,000 services, 1,000 updates a second, seed 33, `--rtt 25,45,60`, four controllers on overloaded cores, 5d4dfefd): restored in 1,170 ms at p99, mostly in the hurricane,
with 2.27 changes an update, no path broken, and settled after 17 s. A run at a fifth gave no figures: it met [dated-page-refused](bugs/dated-page-refused.md), and was not played again.

## What the runs showed

- **The p99 is a firewall that is cut off.** It is the same in all three full runs, since it is the time for which one firewall had neither of its links. About 9,300 services passed it. A label names its firewall, so each was laid again whole,
  which took 3 to 7 s. No bypass can help. The cure would be a label that lets a path change its firewall and keep the rest, and that costs the proof from [each rule alone](naming-the-waypoint.md).
- In B, 73% of the hits were taken by a bypass, and a third of the others ended within 300 ms.
- **A wrong guess: that a repair should travel alone.** Routine work went along in one round of eight. But a busy switch nearly always has a repair, and the rivals of new paths counted as repairs. B lets up to 48 steps ride along.
  It also raised the bound on moves from 3,072 to 8,192, so neither has a figure of its own.
- A second wrong guess was that the lab's checker would not mind dates on rules. It works out the root itself, and failed every drill with services until it knew of them.
- In B's load, a controller spent 20 s in rounds, of which 9 on reading the tree's changes, and 14 s more on routes, out of 130 s of CPU. Reading the changes is the part to spread over cores next.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Decisions

The controllers work in rounds, one for every 40 ms of [block time](../docs/design/consensus.md#block-time). Work that enforces a policy never waits. Repairs come next, up to about 4,000 rules a round,
and then new services and moves, up to 8,000 each. A switch is sent its most urgent work first, and at most 4,096 rules in a change.

The switches' own reports come first. Rounds use at most half of a controller's cores. While half as many reports wait as the plan promises to commit within its latency,
only one round in eight is decided. Most of the applications' new services are laid in every second round, which controllers [skip while commits are slow](../docs/reference/limits.md#applications) and many are waiting.
While a large network first boots, its services get their drops, and few are laid. A restarted controller decides nothing until it has caught up and read all the rules.

1. Each controller compares the rules that the services need with the flows in the round's version. The rules that one switch must add or remove are a *decision*.
2. It puts all the decisions in a Merkle tree, and sends its peers a signature of the root. Honest controllers get the same root, since they start from the same version.
3. Once it holds f+1 matching signatures, it sends each of its switches its decision, the Merkle path and those signatures.

A decision is derived again in every round until the view shows it done, so none needs to be stored. It names the agent's
[boot](../docs/design/switches.md#restarts-and-stolen-keys) as the version shows it. An agent commits a new boot before it takes any decision, which is how it refuses old ones with nothing on disk.

## Details at 0dd39ee7

### The pace of each kind of work

| Work | Pace |
|---|---|
| Rounds | One every 40 ms. If they take over half the time, a controller decides every second or fourth, and fewer while reports stay slow. |
| Repairs; new services | Up to 1,024 searches for each, for every 40 ms. A service with constraints counts as 8, and a diverse pair as 64. Owners take turns. |
| Re-optimization | Every 2.5 s. Among over 20,000 services, every 12.6 s, or 7.6 s after a storm. In a storm, only the paths that have been on a backup for 10 s. None for 3 s after an outage of the controllers. |
| Checking a switch's backups | Every 2.5 s, or 7.6 s among over 20,000 switches. Unused ones go every 23 s, outside a storm. |
| Moves, switches that get backups, and removals of old paths | Each up to half the promised rate of reports. In a storm, an eighth of that, or 100 a second. |

One decision has about 8,192 entries, or 512 KiB. A diverse pair gets 35 route searches, and one pair in each round 547. A backup keeps out of its link's ducts if it can, then off the next switch, and then off unsteady links. If the egress's table is full, the old rule makes room for a new waypoint's.
