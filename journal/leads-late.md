# Leads from a model tester of the late fixes, at b7d672b2 and 3c81a069

## What held

Each ran once.

| Tried | Result |
|---|---|
| Five folders moved at once, a lossless order, then one with `--accept-loss` | They voted after the second, as the manual says, and kept a drain. |
| A cluster of 13b75d06 with a removed operator, through an upgrade and a recovery with a loss | The old `cairnctl` and a mirror followed, and the key stayed out. A survivor with a damaged seal then rejoined. |
| EIO for some seconds, on one log and on all of a running mirror's files | Meanwhile `history` and `why` said `NOT SEARCHED`, or failed. Afterwards they answered as before. |
| Four new controllers under a name with four addresses, of which only one answers | The recovery, the mirror, a write and a restart worked. |
| `why` for 46 short spans, against one long span, across a change of operators, a recovery and a mirror's restart | 24 agreed. The others that were read differ as below. |

## Seen, with no case

- For a span in the outage before a recovery, `why` counts the recovery's change of route, dated before the span. 13b75d06 does too.
- After a lossless order that leaves moved folders waiting, `status` advises `--remove` of them all. The manual's way is `--accept-loss`.
- A draft calls a former operator's key `reader:`, and says that a lost change revoked it, though none was lost.

## From reading, and not shown

- `acquaintances` now keeps every controller that a recovery removed. If their addresses drop packets, each later return of a quorum may wait for those dials.

## Not tried

Withdrawals, which were only read. Lying survivors. Nine controllers.
