# A pardon is a new key

## The problem

A pardon kept the controller's key, so a proof had to show that its lie came after the pardon. Each pardon gave a nonce for messages to bear, and a pardoned liar could [escape](bugs/pardoned-escapes-conviction.md) by bearing a false one.
The budget needed three more fields and a grace time, to forgive what was still in flight.

## The design

A pardon replaces the member by one of the same name and addresses. The view refuses proofs against former members already, a new member has a new budget, and nothing signed under the new key can be older than the pardon.
`--pardon NAME` stays, and now needs the card that `cairnctl rekey` makes. The controller runs until the change is applied, so it is out only for one start.

I first had it start with an empty data folder (afec3b4e), as any newcomer does. On a large network that keeps it out for as long as the view takes to fetch. Loading its view in `join` and writing it anew
would have been no quicker, so `join` now hands the folder over in place, with one record in the log (1fdf676f). The lab then also stopped pardoning controllers that are not convicted.
A pardoned controller also goes to the end of the order of leaders, since rosters are ordered by number.

## Controllers that an earlier release pardoned

They still have the key that lied, and their old lies must not convict them. I (a model) weighed three ways.

| Option | Result |
|---|---|
| Keep the nonces for them | Keeps all the code, and the escape. |
| Drop the stamps, and keep the test of the nonce | They could never be convicted again. |
| **Date a lie by its signed form** | Votes now sign their roster, and cuts and batches got a new digest. A new proof must be in the new forms, and so is newer than every old pardon. |

The price is that a lie which nobody had convicted by the upgrade never will be. Stored proofs still verify in their own forms. The nonces stay in the plan's head and in convictions' records, as data under stored roots.

## What it costs

A pardon used to cost nothing. It is now a change of epoch and one restart. I played 32 s with three pairs of liars, each mended after 6 s, of which four were convicted and pardoned. All seven controllers and the
switches shared three cores of a machine that was busy with other work.

| Network | Build | Load average | Restart to first vote | p99 | Longest gap | Violations |
|---|---|--:|--:|--:|--:|--:|
| `small`, 100 updates a second | new keys | about 55 | 0.3 to 0.7 s | 233 ms | 184 ms | 0 |
| `tenth`, 500 a second | nonces (4f6cd8d) | 93, 168 | none | 954, 682 ms | 262, 311 ms | 0 |
| `tenth`, 500 a second | new keys | 132, 201 | 2.2 to 3.2 s | 1,701, 1,089 ms | 1,616, 914 ms | 0 |

The runs on `tenth` were starved: the harness itself was up to 587 ms late, and both builds broke promise 4. The new build was worse both times, under more load each time, and differs from the release in much else.
In its last run each new epoch had a leader within 0.1 s, and the stalls came while a liar flooded. The cost on a quiet machine, and at full size, is still to be measured.

## What I got wrong

The lab's supervisor first made the next key on one goroutine while the controller's start looked for it on another, and the two collided on the ticket. Both now go through that controller's queue of jobs.
