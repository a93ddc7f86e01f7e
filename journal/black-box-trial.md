# The promises, checked from outside

A tester (a model) that wrote none of the product recorded what switches, applications and readers sent and got under faults, and judged that with a checker of its own. The result is `lab/blackbox`.

## Why another checker

`lab/check` reads records that the controllers keep of themselves, and grew beside them. This one imports only `agent`, `client` and the schemas, and runs the programs as an operator would, so a wrong idea that the product and `lab/check` share does not pass it.
It uses the lab's controller for cuts, power cuts and lies. A proxy would have needed root to tell callers apart, and could not lie. `-plain` runs the deployed controller with the other faults.

| Promise | What is held against the record |
|---|---|
| 1, agreement | One block, root, set of facts and route for each version, across all receipts, reads, a local copy and a mirror |
| 2, evidence | A version shows no value or report that its switch had not produced when that version was first seen. Every archived write was sent. Forgers and replayers are convicted, and nobody else is blamed. |
| 3, saved | Each receipt has five true votes, checked with the standard library. Every later version shows that update or a newer one. In the end the view is the true network. |
| 4, speed or refusal | With no quorum nothing new is saved, and reads are stale within 515 ms. With one, the p99 is within 500 ms. |
| Reads | Fresh, linearizable, `At`, `AtLeast`, and one client never going back |
| Routes and rules | Each route is worked out again. After every installation a packet is walked through all the tables, and neither loops nor misses its firewall. In the end each service delivers. |
| Applications | Each write is saved at most once, in order, as its receipt says, and never after an error that says otherwise. Its outcome and every listing follow from a model of conditions, scopes, quotas and conflicts. |

An unconfirmed write has no known number. Searching for its place would be slow and weak, so the order is taken from an archiving mirror, and then held against the receipts. That tests the archive too.

## What it found

- [given-up-write-reorders-later-ones](bugs/given-up-write-reorders-later-ones.md), by the rule against gaps in an application's numbers.
- [silent-carrier-outlasts-outage](bugs/silent-carrier-outlasts-outage.md), by no rule: there were 25 s between two episodes. It needs a liar and an outage together.

## The checker's own mistakes

- It wanted word of updates whose agent had been restarted, and no gaps in the numbers of a key with two holders.
- It did not know that a recovery moves boots and numbers, and leaves links unvouched. Its positions overflowed in the fifth epoch.
- It held rival holders of one key to 500 ms. They had a p99 of 659 ms where a sole holder had 157 ms. The manual says that they slow each other, so only the sole holder is timed now.
