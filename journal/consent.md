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
