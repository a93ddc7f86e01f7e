# Leads from a model tester of the operator's tools and the clients, at 0359c2ef

## What held

Each ran once, unless a count is given.

| Tried | Result |
|---|---|
| The upgrade from 13b75d06, together and one at a time, with kills, old and new writers, a displaced service and an old archive (4 seeds) | No saved put was lost, nobody was convicted, and the archive had no gap. |
| Old and new `cairnctl` on old, new and upgraded clusters with simulated switches | `trace`, `route`, `flows` and `links` agreed. `audit` and `service status` differed only in the line about a missing filter. |
| A key's removal that the new `cairnctl` drafted for old controllers | They refused it, and it applied after the upgrade. |
| Going back by a recovery, upgrading again, and a second recovery from the first backup | Each time the cluster took writes. |
| `recover apply` repeated, from copies, after a restore and after a pardon; a late `withdraw` | Nothing was lost or split. |
| Nine controllers: an order withdrawn under the old release, and a recovery under the new | Every write was kept. An old reader followed. |
| An order that keeps no controller, after lost changes of the desk's, a switch's and an application's keys | The old keys were revoked. `--submit` let the desk back in, and the new keys worked. |
| Kills at system calls within `join`, a pardon's `join`, `restore`, and `recover seal`, `unseal` and `apply` (about 100) | The repeated command succeeded or refused. No folder was left with a false memory. |
| One `Client` with a writer, a copy, watches and holds, through changes of members and a recovery with a loss | All were right, but for `AtLeast`. |
| An archive that was away through a lossless recovery and the restore of all four survivors | It had no gap. Nor had one that ran `--retire` after it had caught up. |
| 114 variants of the four import formats, and 66 of `services.csv` | None was silently misread. |
| Odd names through `plan export`, `export csv`, `export graphml` and NetworkX | Each drafted back as no change. |

## Seen, with no case

- After going back, the old `recover draft` lists a lost removal of a key with no edits, since it cannot read `for_good`. That key reads again.
- `import` drops the graph's `policies` from a GML file, and does not say so. NetworkX writes such a file from Cairn's GraphML.
- In a typed file with semicolons and a column of notes, an unquoted `firewall;nat` loses `nat`.
- `plan export` has no rows with the role `none`, so `init` can refuse the export.
- A `restore` that was killed leaves a folder that the next one refuses, as "already holds a controller's data".
- A second after a restored controller started alone, reads failed with "hold no certified version yet". In another run, after four seconds, they were stale.
- `ListServices` with `At` fails after 5 s, even for a held version. `Hold` does not say so.

## From reading, and not shown

- `recover draft --trust` passes over the desk's own trust file, even if that is newer.
- A desk key that is made in a new folder leaves its receipts behind, so a later order would not revoke the keys that they ended.
- `Copy.Sync` clears the stale tag of a version below the client's floor.
- `accusations` may call a liar pardoned when it was replaced under the same name.

## Not tried

The upgrade with real bridges, Go programs built against 13b75d06 other than its own, liars, a view of full size, and an order that expires while it is being applied.
