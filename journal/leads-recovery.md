# Leads from a model tester of recoveries, at 9080f1c0

## What held

Each ran once.

| Tried | Result |
|---|---|
| 84 rounds of kills and pauses, of two, three or all controllers, around changes of the threshold | 62 epochs. Nobody halted or lost its memory. |
| Folders, a backup, trust files, a reader and agents of 13b75d06, through an upgrade and a recovery with every disk gone | All followed, and so did the mirror. A removed reader and a revoked switch stayed out. A newcomer then rejoined from an empty disk. |
| A second order on top of one with no block: from the desk, by hand, and mixed | The cluster turned fresh, and the mirror followed. |
| New containers with new names, within one boot | They voted. |

## Seen, with no case

- An agent of 13b75d06 never settles beside a switch that an order revokes, and sends about eight reports a second. The present agent settles. Likely this is `revoked-neighbour-fills-stream`.
- A reader's key that the `cairnctl` of 13b75d06 removes from an upgraded cluster can be added again, since the drafter sets `ForGood`.
- `cairnctl link` does not say "drained" of a link that is down. `old-disks-after-failback` runs no switch and looks for that word, so it takes any fresh read for the bug.

## From reading, and not shown

| Where | Why |
|---|---|
| `moved` (replica/host.go) | A folder that has not voted since the upgrade, or since the last recovery, may move under the same incarnation. So may one between two containers of one boot, each with its own runtime folder. |
| `Plan.revoke` | If lost changes removed every reader of the backup, the keys' order decides which stays. That may be the stolen one. |
| `recover draft --supersede` | An operator whom only the rival history removed stays an operator. |
| `recover draft` after `recover begin` | It asks no controller for its newest certificate, though the reference lists them as witnesses. |
| `Lineage.Departed` | Across a recovery it takes five votes. `reference/storage.md` says three. |

## Not tried

Lying controllers or switches: their paths to a halt were only read, and no way was seen. Nine controllers. Seals and unfinished orders of 13b75d06.
