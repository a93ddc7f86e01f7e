# Attacking the lanes

## The problem

The lanes were written in one go, and had been reviewed only on paper. The lab's liars, oracle and checker all assumed that a
leader signs whole blocks. They had to be carried over without losing their aim, and the new rules needed attacks of their own.

## Lying from outside the replica

A liar is an honest replica with actors round it. That is harder with lanes, because batches and cuts are hash chains, and one
changed link spoils all later ones.

| Option | Verdict |
|---|---|
| Hooks inside the replica | Lying code in a deployed program. |
| The liar runs its whole lane itself | Its switches would get no service, which changes every lie into a censor. |
| **Add batches at the tip, and withhold the replica's rivals** | Chosen. The replica takes them for an earlier process's branch, and puts its own back after them. |

At first the replica's rivals were not withheld. They mostly won the race, and `jam` got two boots through in 3 s where it tried
sixty. For cuts, a `ghostwriter` signs its own chain, and hides it from the replica, which would otherwise prove the lie itself.

## What reading found

| Attack | Effect | Mend |
|---|---|---|
| Ids that follow nothing, other ones to each voter, acked by both liars | All echo 1,280 ids for each lying lane, and repeat them at every heartbeat: about 27 MB/s, by estimate | A direct ack needs the batch to continue its lane, and repeats back off |
| Each batch to a different honest voter | One honest ack and two lying ones make an echo, so a lane got five times its rate | Echoes are charged too |
| None: an owner that has not heard that its batch is final | After a change of leader it sent only the id of a batch that its peers had dropped | Batches are kept a little longer, and a bare id is fetched at once |

## What running found

| Attack | p99 | Mend |
|---|---|---|
| A liar says that it is behind, and a thief keeps its eighth of every honest lane full. The plan promises 500 reports a second. | 1,184 ms, simulated | The rate that lanes are held to has a floor, and a switch's share is a sixteenth |
| The same at 5,000 a second, with liars that ack the flood for a second and then stop | 669 ms, simulated; 123 ms once mended | A lane's tokens cannot go into debt |
| Two lanes of the longest reports, given to one honest holder only | 989 ms, on real processes that shared a busy machine | Every lane's bytes are capped, whether or not anyone is behind |
| The leader and its successor are heard, but hear nothing | Two deadlines, where one had been enough | A successor that answers no ping is passed over |

The second row was caused by the second mend of the table before. Charging echoes into debt looked like the strict choice, but
liars can make an honest lane's batches echo. It was not needed either: a direct ack waits for its predecessor's, and by then
that predecessor has emptied every voter's bucket.

The first attempt at the first row showed nothing, with a p99 of 44 ms. The liars' own replicas were acking the honest batches,
which lifted the limit that the lie was meant to impose. A lie that does no harm should be suspected before it is believed.

## Showing that a change of leader loses nothing

The old rule, that a leader keeps the blocks which it had prepared, has no meaning now that unlocked cuts are dropped. Checking
each switch's stream is not enough either, since a switch sends a lost report again and hides the loss. So each controller
records its own batches, and the checker and the oracle demand that they are first named in the order sent, with none left out.

The rule caught one real fault, in a scenario written for it. A voter took whatever cut it had admitted at a certified height for
final. When the leader had signed a rival, an owner dropped a batch that no block held. Only the cut that a certificate names now counts.

One seed in 1,100 broke that rule and was innocent. A restarted controller had signed a batch equal, byte for byte, to one from
its earlier life. A batch now counts as in turn if it is so in any life that sent it.

## The search for delays

Schedules allow 30 s, so none of the attacks above would fail one. The search climbs over lists of moves, and holds the slowest
report to the protocol's bound. It is a weak optimiser: each plot costs over a second, so it tries twelve for each seed. The
attacks that passed the bound were found by reading the limits and writing the scenario, and were then added to its moves.

## What a large campaign found

Some 11,000 seeds on one machine had shown no fault in the product. Of 925,821 at commit 2fda850, nine failed. None broke
agreement, evidence, durability or freshness.

| Seeds | Cause | Outcome |
|---|---|---|
| 11206209, 11723137 | One honest lane stalled for the rest of its term, while blocks went on. | Fixed. |
| 9519404, 10409813, 10813907, 11515280 | A member slept while all the honest peers that it knew were replaced or destroyed. In the first, the quorum needed it, so nothing committed. | Not fixed. It needs a current trust file, as it did before the lanes. |
| 8911264, 10015981, 11913801 | The simulated operators asked for the seal of a liar whose disk was blank, which is rightly refused. | Fixed in the simulator. |

In the stall, a batch was due at its owner, who therefore never sent it again. The leader had missed it, and a controller that had
acked it restarted and forgot. Too few acks were left for an echo, and the owner's complaint stood alone. The argument that a batch
due anywhere is soon due everywhere had assumed that an ack lasts. An owner now announces a lingering batch again, by its id.

Any change to what is sent changes a schedule, so a seed that passes afterwards proves nothing. The announcement was therefore put
off until well into the stall. Both seeds then ran as before up to the first announcement, and recovered after it.

With both fixes, at cbd1d79, 418,389 seeds passed. That says little about the stall, which had shown once in 460,000.
Just after the first campaign, 295 searches for delays found nothing worse than 329 ms, against a bound of 365 ms.

## On separate machines

Each row is one run of 20 s under the storm. None changed the leader, and the checker passed them all.

| Lies | p50 | p99 | p99 of the worst 5 s |
|---|---|---|---|
| None | 54 ms | 155 ms | 179 ms |
| `gaps` | 50 ms | 185 ms | 229 ms |
| `stuff` with a stolen key | 57 ms | 228 ms | 242 ms |
| The same with `partial` | 55 ms | 220 ms | 227 ms |
| The same with `behind` | 61 ms | 233 ms | 250 ms |
| `rival` | 56 ms | 263 ms | 316 ms |

These are within the protocol's bound, but four rows miss the 200 ms that the design aimed for. The medians hardly move, so the honest
lanes are not slowed. The likely cause is that these liars' own lanes carry nothing useful, and a switch that favours one waits
120 ms before it tries another home. That has not been tested.

## As built

These are the details and figures of the design as it stood at 47547c68.

### The worst delay

The first four terms come to about 415 to 445 ms, and up to 32 more at a slow [cadence](cadence.md), as long as honest controllers answer each other within R. For 3 s after two of them have stalled, a liar can add 125 ms more. A switch whose first home is a liar
also waits for [a standby or its own timer](../docs/reference/protocol.md#switches). The bound is for the unluckiest report, and each liar loses its term by causing it. A leader
that keeps its term can add at most T + R to every report.

The last two terms bring the bound to about 795 ms, which is more than the promise. They need attacks that cannot be kept up. A liar can void an opening only
as it loses its own term, and after a window of forgeries it is [not listened to](../docs/design/consensus.md#lies) for six seconds, unless a lying leader carries its batches.
A lying leader can also show its last certificate to one home alone, so that the others guess that home's next ids wrongly. Its newest batches then wait for one more commit.
With more than seven controllers, or an R above its default, f liars that lead one after another can also exceed the promise for that one stretch.
`cairn-lab simulate --delays` [searches](../lab/docs/simulator.md) for anything worse than the bound.

## Details at 0dd39ee7

### The terms of the bound

    f·(T + 2R)  +  4R + tick + 2·interval  +  W/(16·rate)  +  C  +  f·(3R + F)

| Term | Cause | Default |
|---|---|---|
| f·(T + 2R) | Each liar leads in turn. It uses up the deadline, and then come the timeout votes, and the batch's ids and acks in the next term. | 250 ms |
| 4R + tick + 2·interval | The batch, its acks and their echoes, the proposal, one fetch, and two rounds of votes. | 112 ms |
| W/(16·rate) | The stolen key's share of the home's lane goes first, while a liar has the lanes held to the promised rate. | 31 ms |
| C | Two syncs, and applying what is ahead of the report. Liars can add one window W each, and the stolen key W/16 in each lane. A lying leader can enclose about 23,000 reports a second besides. | about 10 to 40 ms |
| f·3R | A lying leader ends its term on a block that holds its own rejoin. Its successor has not seen that block, and opens with the view-change message that the rejoin has voided, which costs one more change of leader. | 150 ms |
| f·F | A liar fills its window with forgeries, which take 50 µs each to refuse. F is the time for a block of them, on one core of at least two. | 200 ms |
