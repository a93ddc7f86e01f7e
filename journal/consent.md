# Consent covers what was shown

## The problem

`--force` overruled whatever the forced run found. Model testers gave it for a region's name, and it removed a policy that a colleague had added since the refusal. `apply` judged a change again, but only for lost routes, so it displaced a customer's service that no signer had seen.

## What `--force` means

Only the chosen option was built.

| Option | Verdict |
|---|---|
| A flag for each kind of objection | A drain that was refused for one service would still strand a second. |
| The refusal prints a token, for `--force=TOKEN` | It needs no state. But a bare `--force` must then either stay as unsafe as it was, or break every script. |
| Refuse every first `--force` | It breaks the same scripts, which would learn to run twice. |
| The desk keeps the harms of each command's last refusal | Chosen. Scripts run as before, and whoever reads a refusal and repeats the command gets only what it said. |

A harm is a kind and one thing, such as a stopped service. Texts would not do: they list only eight names, and some hold a time or a measured delay.
Within a run the first look fixes the consent, so nothing is overruled that arises between two sendings. A forced change is now tied to the drains that it was judged on, as others were.

## What `apply` compares

The preview is worked out again from the file, and on the live cluster, and both give one list of harms. The file now has the block time of its cabling. Without that, a drain which ran out before `apply` changed what the signers were taken to have seen.

## What it costs

- A `--force` with no refusal before it still overrules all that it finds. So does one on another desk, or with other flags.
- A stolen on-call key can hold up a forced change of routes by draining without pause. Remove the key first: that change is tied to no drain.
- `apply` objects more often, as when an unwired link has come up since the draft.

## Details at 0dd39ee7

### What an order binds

| The order names | Who holds it to that |
|---|---|
| the version that it keeps, the new controllers, and any keys that it revokes | `show`, `sign` and each controller check the old controllers' votes for the file `view`, and work the new root out from it. A drafter can change nothing else. |
| the founding list of the trust file that the signers saw | everybody: an order that was drafted with a false trust file is followed by nobody |
| when it was drafted, and when it expires: in 24 hours, or `--expires` | each controller, once, by its own clock, when it is sealed or moved, unless a trust file shows that the order has begun. The desk's clock may be up to 15 minutes ahead. |
| each survivor's last vote | that survivor. It is sealed only if it has not since voted to commit a block that the order lacks, and then signs a promise to vote no more. Nobody enters the order without all those promises. |
| that nothing is lost, or the time up to which a loss is accepted | every witness of a later version |
| the lists of controllers that it ends | every witness of another list |

No controller votes under the order, and no draft goes on from it, without every running survivor's promise and enough consents. No seal is lifted without enough renunciations.
Both together would take an honest survivor's word twice, so it does not matter which desk runs which command, or with which copy of the folder.

A controller takes these steps from the readers of its own plan. It also takes them from the desk that drafted the order, if the order's plan lists that, and the controller knows the last signer as an operator. That desk gets to read nothing.

An order that keeps no survivor takes the consent of any one of its controllers. A later order stands for the withdrawal of an earlier one, if it rests on enough of that one's survivors.

A controller or sealed file is no survivor if other evidence shows a vote or a rejoin that it does not know. In the recovered plan, operators and controllers are those of the newest trust file. Past 1,024 ended keys, the order leaves out those that were only replaced.

`draft` takes a controller that gives no evidence as a witness if it answers in 3 s, unless `recover begin` made the folder. A draft that goes on from a void order's own view supersedes any rival list that the controllers were shown.
