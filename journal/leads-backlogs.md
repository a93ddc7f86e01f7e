# Leads from a tester (a model) of the operator's tools, at 77c65aec

## What held

Each ran once, unless a count is given.

| Tried | Result |
|---|---|
| Random cuts, drains, rewiring, new keys, roles and policies (4 seeds, 11,000 versions; one with kills of the mirror) | Paged `History` and `RouteHistory` agreed with a read of every version, and both `localroutes` examples ended on the right routes. So did all that `watch` printed, in the three seeds that had a right check of it. No link became unvouched. |
| An inherited backlog across a replaced controller and a lossless recovery (2 runs) | It had every cut, change and write. Pages of one event gave the same history, and `recover draft` read the archive. |
| A damaged oldest view behind an inherited backlog (4 times) | It was mended, and later versions could be read. |
| nginx with TLS, HTTP/2, a path, a password and `grpc_pass`, by the new and the released `cairnctl` | `route`, `history` and `export` worked, as did the new `token`. |
| The released `cairnctl` and `provision.py` on a new cluster | Drafts, signatures, exports, drains and receipts worked across the two. It refuses to sign a new removal of a key, and says why. |
| Exports as CSV and GraphML, also through NetworkX as GraphML and GML | Each drafted back as no change. |
| 61 variants of `links.csv` with ducts | None was silently misread. |
| A restart on a read-only or full archive (2 runs each) | The mirror answered. |

## Seen, with no case

- NetworkX writes a list of ducts to GML by repeating the key. `import` refuses that, though the reference allows "a list of ducts".
- The ducts `D 1` and `D1`, or `D-1` with a hyphen and with a dash, pass for two. `n/a`, `-` and `none` each become a duct that links share.
- A key whose removal the released `cairnctl` drafted can be drafted in again, even if new controllers committed the removal.
- In an inherited backlog, `history a 1` shows only the reports of `a`, though it says that "the ports' reports" were searched.

## From reading, and not shown

- A volume that is replaced by a copy of itself under a running mirror has a file of the open log's name. So the mirror appends to the old disk until a scrub or a search reads that log, and claims those blocks.
- By date, the "oldest files" of an archive's folder are `lock`, `name` and `trust`.
- `ls` lists a patch `N-V-E-P.log` before the view `N-V.view` that it follows. Pruning "up to" that view deletes it.
- An archive whose host was renamed keeps its old number. On a new disk it then inherits nothing, and the old claim stands.

## Not tried

Pages of `NextHopTable` (its code was read), the console behind a proxy, a whole upgrade or going back, `restore`, real bridges, and liars.
