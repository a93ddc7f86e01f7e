# Ending what a removed key has read

## The problem

A leg's tag keeps a captured switch from other tenants. Every reader could compute all tags, and [kept that power](bugs/removed-reader-keeps-tags.md) when its key was removed.

## Keep them from readers, or renew them

| Option | Verdict |
|---|---|
| Do not print tags | No use. Mirrors, local copies and backups have the whole view, and check it against its root. |
| Keep the seed out of the view, and have switches report only hashes of tags | The stronger: a present reader would learn nothing either. But the controllers would need a secret beside the log, to be dealt out, stored, backed up and replaced with each member, and status, trace and audit could no longer tell a genuine rule. Every agent's reports would change. Not built. |
| A leg's end takes it only from the links that may carry it | A backup may come by any link, and a header can name a way round to the right one. |
| Keep the seed, and put a secret number in each chain | A chain would stay checkable through any recovery. But each stop holds that number, so a captured ingress with an old reader's seed could skip its own firewalls. |
| **Renew the seed when a key ends** | Chosen. No message or rule has a new field. |

## The design

The new seed is a hash of the old one and of the signed change. A removed reader is sent no version from that change on. Each seed's record counts the keys that had ended, and any change that finds another count renews it. So keys that ended under rules 4, or in a recovery's order, which has no secret, are covered by the next change.

The high half of a chain's serial counts the renewals, so a rule says which seed checks it, and all seeds stay. A chain of a former seed carries, but is never given a rule, since its tags prove nothing any more. It is replaced when its service is reviewed.
A deadline for old tags would stop sound services in a storm. Only a service that has been down for 10 s loses its egress rule without a successor.

## Wrong guesses

A model that wrote none of the code found these with packets, within half an hour.

| The first form | What happened | Now |
|---|---|---|
| A stale path counted as one that cannot be laid again | A line's way back had nothing to follow, and went by another firewall, over full links. | Only its tags are stale. |
| A service that was down lost all its arrivals | The ledger counts a leg by its first rule, so the room past the waypoint was sold. | It loses only the egress rule. |
| A new chain always waited for room beside the old | At a full table the old tag stayed for good, and a freed slot went to a chain that could not be completed. | The stale rule there goes first, and the service stops for a few commits. |

## Cost

`BenchmarkRenewal`, with 100,000 services on `national`, of which 1,000 avoid a switch and 200 are in pairs. These are single runs on a busy machine, and times of rounds are of the CPU, on all cores together.

| | |
|---|--:|
| The last rule changes after, in block time | 76 s |
| Changes of rules | 347,899 |
| Reports | 293,997 |
| Old tags left | 0 |
| The worst round, if a renewal has the deriver read the whole view again, as at first | 4.3 s |
| The worst round now | 0.6 s |

So each revocation costs about 3,900 reports a second for over a minute at that size, and so does a switch's new key. Until a service's turn, its repair takes two commits.

## What is left

- A recovery that loses a renewal leaves rules whose seed nobody has. They are removed as their switches come back, and each service is down until all its stops are back. Keeping them unchecked could keep a lost tenant's path.
- The keys that a recovery's order ends keep their tags until the next change of the plan.
- A working service keeps its old tags while its ingress takes no decision.
- Whoever sees the signed change and knew the old seed knows the new one, as a controller does that runs until its removal.
