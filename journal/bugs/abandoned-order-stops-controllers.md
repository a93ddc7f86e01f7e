# abandoned-order-stops-controllers

**Superseded** by [epochs](../epochs.md), which replaced the mechanism and the tests that are named here, wholly or in part.

**Found by** the fixer of readers and mirrors (a model), by reading, as what [abandoned-order-leads-off](abandoned-order-leads-off.md) left. The fixer of this bug (a model) showed it, and found the third way below.

**How it showed.** On real controllers, an order with `--accept-loss` that removed three was signed and abandoned, and six controllers went on saving. The seventh applied the order, which is all that a liar
needs to do. The three left the cluster, and nothing more was saved. The simulator showed two more ways. A controller with an empty disk followed an order that loses nothing. And so did a site that
came back with its disks, since it had seen nothing later than the draft: that took no accepted loss at all.

**Cause.** A controller took the operators' signatures for proof that a recovery had happened, unless its own memory spoke against the order. A removed one was told to ignore its memory, and an empty or old one has none that helps.

**Fix.** Controllers now keep the rule of agents and readers. An order comes from the controller's own operator, or with a certificate of its epoch or a later one (`Lineage.InEffect`). That holds for a peer's
message, a stranger's introduction, and an answer to a question for news.

- Changes travel together (`EpochNews`), as the proof of a recovery may be a later change. A run of recoveries is never cut short, not even for a controller that the first of them removed (`Lineage.Through`).
- A removed controller gets no certificate to pass on. So whoever is only offered an order in an answer also asks the controllers that it names.
- An order without a certificate is recorded but not fined, as an honest peer has none before the first block. One with a false certificate is an offence.

The checks of a controller's own memory (`FollowAs`) stay. Newcomers that are a quorum can certify a block under an abandoned order, and must not erase what a kept controller has saved since.

**The first quorum.** `draft` already refused a list in which the sealed and the new controllers are no quorum, and neither kind starts in the new epoch without `recover apply` or its trust file. A wiped controller cannot vote before a block
holds its rejoin, so no first quorum ever needed it. That leaves a kept controller that was not sealed, when one of the others fails before the first block. It used to step in by itself, and now needs `recover apply`, which the steps always asked for.

**A way not taken.** A kept controller could follow once f+1 of the new list offer the order. But that f may be 1 where the old cluster has two liars, and new machines that are set up after the order was abandoned offer it honestly.

**Wrong guesses.** My first version took the sound start of a list of changes, whatever followed. `TestReplicaRejectsEachAlteredField` caught that, and such a list is now refused whole.
And I first wrote the test of the first quorum with four newcomers and three unsealed controllers. `draft` refused it, which is how I learnt how little the rule costs.

**Tests.** In `lab/sim`: `TestOneLiarStopsNoControllerWithAnAbandonedOrder`, whose three cases failed before the fix, `TestAnOrderWithACertificateOfTheOldEpochIsAnOffence` and `TestKeptControllersWaitForTheirOperatorsOrTheFirstBlock`.
In `internal/controller`: `TestNoAnswerWithAnAbandonedOrderStopsAController` and `TestNoStrangerWithAnAbandonedOrderLeadsAnEmptyControllerOff`. All five fail with the rule taken out.
`TestARemovedControllerAsksThoseThatAnOrderNames` guards real recoveries. In the same run on real processes, the six went on saving.

**Tests that changed.** The simulated operators left each controller but one without the order, one time in three, even if no quorum then had it. That asked controllers to follow a bare order, which is this bug.
They now leave out no more sound members than a quorum can spare. The helper `follows` in `internal/cli/rescue` sends a certificate with the order, so its tests still reach the checks of memory.

**Cost.** The step above. Lost sites that come back go on until the new epoch's first block, and not only until a kept controller starts. The peers' message and introduction changed, within the unreleased protocol.
A liar with an abandoned order can have a controller dial the order's new members once a second. Nothing changes on the path of a report or a read.

**What is left.** An abandoned order takes effect if a quorum of its own list applies it, liars included. The controllers that it removes then stop, as nothing tells that from a recovery.
