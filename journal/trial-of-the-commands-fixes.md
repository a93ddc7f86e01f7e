# A trial of the fixes to commands and reads

A model that wrote none of the code read the fixes, and tried them on the real programs, on three busy cores. The builds were of 41b7249e, d4c4cd43 and 9fec44e8, beside 17bc9f12.

## Found

| Case | In 17bc9f12 |
|---|---|
| [rehearsed-apply-stops-half-way](bugs/rehearsed-apply-stops-half-way.md) | yes |
| [swap-by-apply-loses-room](bugs/swap-by-apply-loses-room.md) | yes |
| [old-undrain-ends-nothing](bugs/old-undrain-ends-nothing.md) | no |

At 41b7249e, three holders of a key with `rate=20` had not finished 12 s of writing after 35 s, twice. With the client of d4c4cd43 they finished in all four runs, at rates from 5 to 50.

## What held

| Trial | Result |
|---|---|
| Three processes wrote with one key and random deadlines, twice for 80 s. They and the controllers were killed and paused, and all seven crashed eight times. | Of 7,560 writes, every confirmed one was there with its revision, no failed one was, and none applied after a write that began later than it ended. |
| Over 100 valid random files of 280 to 560 services, near the quotas: renames, shifts, rotations and shuffles of IP services, lines and pairs | Dry run and run agreed, and after each success a further dry run found no difference. 17bc9f12 took no file that the new `apply` refused. |
| The new `cairnctl` with controllers and a mirror of 17bc9f12 | `apply`, a long `remove`, an empty `undrain` and `--if-changed` worked. With no quorum, `apply`, `undrain` and `--if-changed` failed at once. |
| A new `cairnctl` beside a busy client of 17bc9f12, equally near | It saved within 2.2 s. |
| Eight holders of a key, and three long `put`s at once, at low rates | Writes took up to 17 s, and 21 s with 17bc9f12. None failed. |
| A link with three drains that end at different times; rewiring it | It stayed drained until the last. |
| Reads with six, three or one controller up, beside one with no version | Each gave an answer, tagged stale where there was no quorum, within 1.8 s. |
| A `put` of 300 rows beside another application's 30,000 services | 1.0 s, and 0.6 s with 17bc9f12, in one run each. |

## Leads

Seen, with no case:

- A read `--from` a controller that has no version fails after 10 s. With 17bc9f12 it took 0.25 s at most.
- After a drained duct is renamed, `undrain --duct NEW` says that it has no drain and exits with 0, while its links stay drained. `status` and `plan show --json` have no column or field for a drain's duct.
- A long cycle of VLANs that includes a diverse pair is refused, as "its pair needs more changes at once".

Read, and not tried:

- An `apply` that is interrupted within a long cycle leaves a service removed that both files have, even without `--prune`.
- A rename by `apply --prune` loses the right to room, as a swap does.
- `NoteSent` fails silently on a desk that cannot be written, so `--if-changed` then misses a killed `plan apply`.
- A busy, nearer client of 17bc9f12 can keep a new one out. The journal says so, and the manual does not.

Not tried: switches' receipts under power cuts, liars, the mirror's admission of keys, and the refusal of a backup's name.
