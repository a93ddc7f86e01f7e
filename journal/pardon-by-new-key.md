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

## What I got wrong

The lab's supervisor first made the next key on one goroutine while the controller's start looked for it on another, and the two collided on the ticket. Both now go through that controller's queue of jobs.
