# Constraints, and pairs that share no risk

## The problem

Two services must be able to ask for paths with no risk in common, and get them whenever they exist. Rounds must stay a function of the version, and a stolen key must not be able to stall them.

## Finding a pair

| Option | Why not, or why |
|---|---|
| The cheapest route, and then one beside it | On 3,000 random pairs in networks of nine switches, it misses 208 of the 1,995 that exist. It is kept as the first try. |
| Suurballe's algorithm, or a flow of two units | Not built. It is exact for links and switches with the same two ends. It knows nothing of ducts, policies, highest costs or different ends. |
| A search by conflicts over the ordinary router | Chosen. It agreed with trying all pairs of paths on those 3,000. Whatever the router can do, a pair can. |

It is exponential at worst, above all where no pair exists. A risk that neither side can avoid would be met again under every way to settle the others, so the risk that has failed most is settled first.
On 1,000 pairs in thin networks of 150 switches, 974 were found in at most 39 searches, and the other 26 were shown not to exist. The bound is 256.

## Keeping a pair apart

Each of the two is visited by itself. If each simply kept off the other's path, both could move onto one new link at once, and then both off it. So a fit path stays while the other looks for a way, and at a review both aim at the one joint answer,
each only if the other's present path leaves that free.

A bypass belongs to a port, and cannot heed one service's constraints. Such a service is moved or stopped as soon as the view shows it on one.

## Bounding a round

The first form (1ebb6f45) took 128 repairs and 64 new services a round, and left reviews with all the others. These are 2,000 services put at once on the reference network, one run each on four busy cores.
"Tight" pairs must both be within 2% of the least cost. For 350 of the 1,000 no such pair is found, with a bound of 256 searches or of 1,024.

| Form | Pairs: rounds to lay; ms a later round | Tight pairs |
|---|---|---|
| Counting services | 65; 16 | 75; 178 |
| Counting searches, and bounding reviews | 90; 2.1 | none came up in 64 rounds; 14 |
| And finishing first what is laid, with a list for each owner (c4ee5ad6) | 43; 1.6 | 340; 25 |

The second form failed since a path needs two visits, to lay it and to turn into it, and a start that moves by the golden ratio is the best way never to visit anything twice.
With one list for all owners, 250 hopeless services also kept another owner's repair waiting.

The count must not depend on what a controller has cached, so a route that is known from an earlier round is charged again.

It is still a bound on searches and not on time. Eight pairs that each take 256 can make one round long, and a thief could look for such pairs. That has not been tried.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Pace

Each of these services needs searches of its own. So a [round](../docs/design/forwarding.md#deciding-the-rules) makes about 256 for their repairs, 128 for new ones and 256 to finish either, and divides each number among the owners.
A search that fails counts for eight. Other services never queue behind them, but an owner's hopeless services slow its own. Each is reviewed every 7.6 s, up to 100 a second in all, and none in a storm.

`go test ./internal/controller/forwarding -run '^$' -bench Applications -benchtime 1x -cpu 4` puts 2,000 services at once on the reference network. These times are from one run on four busy cores of a Xeon.

| Services | Come up | In rounds | A later round, ms |
|---|--:|--:|--:|
| With no constraint | 2,000 | 6 | 2.4 |
| Each avoids a link of its cheapest route | 2,000 | 19 | 0.5 |
| In pairs | 2,000 | 43 | 1.6 |
| In pairs, both within 2% of the least cost | 1,650 | 340 | 25 |
