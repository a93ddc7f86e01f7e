# Services' paths: ranked labels and shared detours

The labels and the shared detours still hold. The cycle and the colours are superseded by [acknowledged sweeps](acknowledged-sweeps.md), and the agenda by [pacing](pacing-paths.md).

## The problem

10,000 services must be mended within 500 ms of a cut, in a storm, by controllers that agree without talking about it. No
packet may loop or miss its firewall while switches are at different versions, and commits must keep their targets.

The plain design gives each path one label, and lays a whole new path for each change. An estimate ruled it out before it was
built. The storm cuts about 1,000 of 180,000 links a second and a path has 12 to 15 hops, so about 800 paths a second would
break. At 30 rule changes each, that is 24,000 flow updates a second on top of a storm of 5,000, all of which must commit.

## Labels

| Option | Why not, or why |
|---|---|
| A 20-bit MPLS label for each path, reused | Not built. A switch that lags can turn packets into a label that has since been given to another path. Every cure on paper needed a further certified step, or a compare-and-swap that serialises busy switches. |
| 20-bit labels from a hash of the rest of the path | Not built. A core switch with 5,000 rules expects a dozen collisions. |
| Service, stage and rank in the label | Chosen. It needs more than 20 bits, so the rest ride in the Ethernet header. |

With the third, safety is a property of each rule alone: it lowers the rank, and clears the stage only on a firewall. So it
needs no order at all, and the property test installs any change ever derived, in any order and repeatedly. It also makes it
safe to repoint one rule in the middle of a path, which is what makes a detour cheap: a parallel link costs one change. The
price is that the switch must match Ethernet address bits beside MPLS, which Open vSwitch does and some hardware may not.

## Mending

The first version gave a broken path its new cheapest route. The runs below are the reference network with 10,000 services,
30 s of storm and `--rtt 10,20,25`, one run each, on a 32-core machine that other work kept at a load of 45 to 60. That alone
spoils the commits, so only large differences mean anything.

| Mending by | Cut to new path, p50 / p99 | Commits, p99 | Searches for mending | All derivation |
|---|---|---|---|---|
| The whole route (c22cac7) | 263 / 2,193 ms | 369 ms | 0.15 cores | 0.43 cores |
| The way round each gap, shared | 163 / 556 ms | 349 ms | 0.03 cores | 0.31 cores |

The guess had been 30 µs a route, from the route benchmark. But one backbone cut broke 1,300 services at once, and the
searches' bounds come from the cost floors, so they are worst exactly when the backbone is cut. Paths came back in waves
about 550 ms apart, one for each round. Now those services share one short search, and the best route waits for the review. In the
second run, all but 3 of the 1,281 waits over 400 ms began within three seconds of a burst.

## Why a path is not always the route

Following the cheapest route at all times means knowing which of 10,000 routes each repaired link improves, a thousand times a
second, and it moves paths with every flap. A path that works is instead reviewed in a cycle of block time. The cycle's state
has to be in the version, or a restarted controller would disagree; the sign that a move is under way is that the service has
certified rules off its path.

## The sweep raced with the turn

Removing spare rules a second after the last planned move looked enough. A test in which cut links go on carrying packets, as
drained ones do, passed its 30 seeds, and then lost packets in 5 of 1,500. Repairs are not planned: one can turn into a rule
whose removal is already on its way, or be on its way when the sweep takes its detour. Now new labels change colour a second
before the sweep, which takes only the other colour and spares whatever a kept rule leads to. That gave no loss in 4,000 seeds.
A late turn could still rejoin the path at a rule that another turn had just made spare; that is
[turn-into-swept-rule](bugs/turn-into-swept-rule.md).

That test also demands that some path moves, and failed so with the seeds 7897 and 22033. The test was wrong, and not the system. In the first, three services end where they start, and two cross one link that is never cut
or outbid. In the second a route changes, but is back before the service's review. The test now allows one such seed in a thousand, which is none of its own 30, and none whose route differed for a whole cycle.
It also fails if rules change though no route did.

## Rounds that look only at what changed

With 10,000 services, deriving took 25 s of the controllers' 191 s in a 15 s storm. A quarter of that was checking every hop
of every path in every round, a cache miss each. An agenda now lists the services whose rules changed, whose path crosses a link
that has become unusable, or that have a chore. The decisions are the same, which the property test checks against a deriver
that has just started. Deriving then took 17 s of 156 s, and the p99 from a cut to a new path was 355 ms, with commits at 234
(one run; 615 and 338 before, on a busier machine). Commits had become faster meanwhile, and a repair waits for two of them, so
most of that gain is probably not the agenda's. The largest part left is the tree's diff, 7 s, which waits for memory.

Turning a broken path at once, without waiting for its detour's reports, would save one of the two commits. It was not built:
a drained link still carries packets, and a round that saw the turn before the detour would lose the rest of the path and lay a
whole new one.

## Left undone

Paths that are laid while the network is still loading are far from their routes, and are all laid again. In one 30 s storm
that followed the load, 189,000 rules were removed and 48,000 set. Short drills pay for this.
