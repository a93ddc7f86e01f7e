# Applications write in streams of their own

## The problem

A service could only be added by a change of the plan. A provisioning system had to hold two operators' keys, and managed 0.9 changes a second at 1,000 services, and one in 15 to 19 s at 51,000.
Of four writers' changes, 30 in 40 were refused, as the plan has one chain.

## Where services live

| Option | Why not, or why |
|---|---|
| A third kind of plan change, like the on-call key's | Not built. It keeps the one chain, and the work that grows with all services. |
| A stream for each application, and every service moved out of the plan | The first design; not built. Stored blocks need the operators' services in the plan, so they would be there twice. The first block under the new rules would file three more records for each, and `plan.Service.ID` would no longer be the number in the rules. |
| A stream for each application, and the operators' services left where they are | Chosen. The plan's records are under the root already, and can be proved and diffed. Both kinds have one form of record, so a reader scans two ranges. No root changes until an application is granted. |

The price: the operators' own changes still cost what they did, and keep their limit of 1,048,575 services added. A conflict with theirs is looked up in an index in memory, which is sorted a switch at a time, when first needed.

A service grew from 64 to 152 bytes. The first start with 200,000 went from 0.36-0.48 s to 0.63-0.69 s, and a later start from 0.08-0.10 s to 0.11-0.16 s. Edits are now sorted by index and merged. On busier cores that gave 0.64-0.72 s, against 0.50-0.62 s with the small services.

## What is under the root

The first outcome record held the reason as text. That would have put the wording of every check, the standard library's errors among them, under the root. It now holds a number, and the words are added when it is read.

A write is valid by its key and its turn alone. Scope, quota and conflicts depend on other lanes, which a home cannot see, so they must never count against it.

The rate is the homes' business and not the view's, since a write that is merely early should wait and not be refused. A bucket at each home would give a thief seven times the rate. So each home charges for what the view has saved, whoever carried it.

## The search for conflicts

Claims are ordered by switch, port, VLAN and prefix. With the prefix first, 4,000 tenants who all use 10.0.0.0/8 at one switch would each be read by every put. What covers a prefix is found by leaps: each seek shows how short a cover can still be.

A prefix that covers many of its owner's own services has to pass them all. Counting the owner's claims against everyone's would answer that in one step, but with services that have no port it takes four indexes. So long searches are rationed by block time instead.

One write that adds a service, in blocks of 50, with hashing, on 4,096 switches that 16 owners share. Each figure is one run of 3 s on idle cores.

| µs | 1,000 services | A million |
|---|--:|--:|
| First form (d2526278) | 13.9 | 43.5 |
| Seeks stay in one switch's subtree, and copy no page | 13.3, 13.9 | 32.6, 30.6 |
| And the block's keys are fetched together (a2f167d6) | 14.6 | 27.0 |

So the cost is not flat: a thousand times the services make it 1.9 times. What is left is a deeper tree, and searches that a nearly empty switch does not need.
The first measurement of fetching showed no gain, as the benchmark did not call it.

## Revoking, and the operators' priority

Revoking a key could remove its services. But keys are revoked in a hurry, and that would cut off every customer of the application. So they stay, and the next key tidies up.

An operators' service that overlaps an application's could be refused, but then a stolen key could block their change. It could delete the other, but that was confirmed as saved. So it displaces it, and the record stays.

## Tested

400 schedules of the simulator with two applications, from seed 4,096, broke no promise. The schedules below that seed have no writes, so that the seeds which catch planted bugs stay as they are.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Writes

An application numbers its writes from 1. A write is valid if the application's present, unrevoked key signed it, and its number is the next. A forged or replayed one convicts the controller that carries it.

A valid write is always saved. Its operations apply in order, and if one is refused then none holds. The view keeps the *outcome* of each application's newest 65,536 writes: the entry's hash, and the number of the refusal if there was one.

The operators' services are records of the plan, and always win. One that they add *displaces* each application's service that it has a packet in common with. That keeps its record, loses its rules, and is down until its owner puts it again.

A home keeps writes apart from reports, and sends them after those. While reports alone would fill its lane, writes get a 32nd of it. One application has at most an eighth of a lane's window, and all have a quarter. The home paces them at the grant's rate, and charges for all that is saved, whoever carried it. A write counts for its operations, or for one in each 256 bytes if that is more.
It drops a write that it has not sent within 10 s.

A write reads and changes a few records, so its cost grows only with the depth of the tree. `go test ./internal/state/view -run '^$' -bench 'Write$' -cpu 4` times one that adds a service, with hashing and without its signature.
On a Xeon that takes 15 µs among 1,000 services, and 27 µs among a million.
