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

## Runs

An episode has two faults or lies at once, or an outage with up to two more, or a recovery from four survivors. Meanwhile up to 20% of the datagrams are lost, as many repeated and as many reordered, an agent or its switch restarts, and sometimes the mirror.
Up to all seven controllers are killed again while others rejoin or the members change. Apart from the first bug above, no run broke a rule of safety through any fault of the product.

| Product | Seeds | Episodes |
|---|---|---|
| 47547c68 to 455613e3 | 11, 12, 21 to 23, 31 to 33 | 148 |
| After that, before the two fixes | 41 to 45 | 175 |
| dd6a98d5, with the new rule for retries | 51 to 54 | 67, some of up to a minute |
| 5602b9c6, with the changes to the replica and the rounds | 61 to 67 | 201 |

Three runs were timed. All seven controllers and the test shared six cores, on a machine whose other cores and disk were busy. The manual asks for four cores for each controller.

| Seed | Switches; updates a second | Updates' p99 | A sole holder's writes' p99 |
|---|---|---|---|
| 23 | 200; 1,500 | 196 ms | 157 ms |
| 54 | 400; 5,000 | 415 ms | 320 ms |
| 64 | 400; 5,000 | 464 ms | **643 ms, which fails the rule.** Its late writes fell at two moments: a replacement beside `pad`, and `flood` with `forge`. The cause was not sought. |

The short form passed 21 of 21 runs with three copies on two cores, and 20 of 20 with the test itself under the race detector. Alone it takes about 15 s.

## Not tried

Recoveries with a loss; grants, keys, policies or wiring that change under load; tenants' ports, constraints and bypasses; stolen switch keys; wrong clocks; cuts in one direction, or that leave two groups; other sizes than seven; separate machines.
Each rule fails on doctored records, but no bug was planted in the product to try it.
