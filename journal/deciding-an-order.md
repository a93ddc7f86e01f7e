# Deciding an order

## The problem

Testers (models) left two live clusters after a recovery in five ways, and four needed no liar. Entering or withdrawing an order is an agreement among the survivors, but only
the desk's commands enforced it. The operators' signatures made an epoch for anyone who read a trust file or evidence, and a promise stayed valid after its seal was lifted.

## Options

The model `spec/decision.pml` came first. Its weakened rules are the first three rows.

| Rule | Result |
|---|---|
| The signatures make the epoch, and the desk asks before it withdraws. | Splits, in 10 to 13 states. |
| All promises make the epoch, and all survivors renounce it to withdraw. | Splits, in 11 states (`WEAK_ONE_CONSENT`). A liar keeps the promises, renounces with the others, and begins the epoch with the newcomers. This was the plan, and the wrong guess. |
| As chosen below, but a seal passes to any later order. | Splits, in 2,239 states. A survivor out of reach may have entered the first order. No case had shown this. |
| A promise is final, and only those who have not promised may refuse. | Not built. With three of four sealed, the fourth's refusal may be a liar's, so the commonest withdrawal would never work. |
| Every survivor must consent. | Not built. One that dies after its promise would stop the recovery. |
| Every survivor must renounce. | Not built. One liar would keep the others sealed for good. |
| **Promises, and then one final word each: consents + renunciations > survivors + liars.** | Holds, in 5,410 to 30,606 states. |

With four survivors of seven each proof takes three, so one silent survivor blocks neither. With three, none may lie, and one consent is enough, as before. The number of liars is in the signed terms,
since it depends on the old roster, which a follower from a rival history lacks.

Survivors that were sealed by hand cannot hear each other. Carrying the folder round twice would have changed the manual's steps. So each is moved at once with its own consent, and the members gather
the rest when they run. Newcomers needed that exchange anyway.

## Stored orders

A quorum's votes in an epoch stand for its decision, since an honest voter has checked that. So switches and readers, which already wanted the first certificate, need nothing new,
and a lineage that an earlier release stored is in force by its own blocks. There is no mark of age to forge. An earlier release's order that has no block needs the promises and one consent, which `recover apply` gathers.

## The cost

- With three survivors of seven, of which one is gone for good after the others were sealed, the order cannot be withdrawn. Nobody can tell that from a cut behind which it runs. `withdraw --force` used to lift the seals, and one operator could split the cluster with it. The way out is now another order, which accepts the loss.
- `recover apply` has one more round trip, in which each survivor reads its folder once more.
- The seal stays in the folder for good, with each order that the controller took a stance on.

## What it does not cover

- Two orders with no honest survivor in common. Only the signers' lists keep those apart.
- `recover unseal --abandon` after the order has been applied elsewhere. It is the operator's word.
- A survivor whose disk goes back to before its seal. It counts as a liar.

## A liar costs one more draft

A survivor may give its evidence and then refuse its promise. The order cannot do without that. With three promises of four, one may be the liar's and the silent one honest, and those two and the three lost ones are a quorum of the old epoch.
The desk cannot tell that run from the one in which the silent survivor is the liar. So `apply` names it, and the operators draft again without it. The three that are sealed may pass to that order, since they would suffice to renounce the first.
No rule does better, so this is in the threat model.

## The seeded test

`TestNoTwoEpochsSaveHoweverRecoveriesInterleave` takes 200 random steps on seven real folders: drafts, promises, consents, renunciations, releases, seals by hand, power cuts and wiped disks, from copies of the orders that lack words.
One survivor signs everything and goes back to an old disk. It runs no replica: an epoch counts as saving once its proof exists, or, for the old one, once a quorum is free to vote.

Of the first 1,000 fresh seeds, 57 failed through the test's own fault: its old epoch saved by raising counters alone, with no lock. Of the next 1,000, one split. Its draft had passed a survivor over, which left the liar as one of three,
where the draft says that none may lie. That is the rule's limit, and the test now signs no such order.

The test is weak on some rules. Of 100 seeds, 35 fail if one consent is enough, 1 if a seal passes to any later order, 1 if a renunciation is not recorded, and none if a withdrawal takes one word less. The model and the tests of each bug cover those.
