# Leads from a tester (a model) of the operator's tools, at 7abe3d43

## What held

Each ran once, unless a count is given.

| Tried | Result |
|---|---|
| An upgrade from 13b75d06, then 65 random steps under writes (2 seeds): replacements, pardons, moves, restores, kills, and lossless recoveries from the desk and by hand | All 312 saved puts were in the view and the archive, which had no gap. A third seed ended on a mistake in the script. |
| An archive of 13b75d06 with two convictions and applications' writes | Past exports, routes, histories and a diff were the same after the upgrade. Old proofs, a receipt, a backup and a token worked. |
| A second recovery with a loss, from an older backup than the first | The first order's revocations stayed. |
| New and kept controllers that start after the order has expired | All voted. |
| A removed controller that is added again with its old folder, after a recovery with and without a loss | It caught up and voted. |
| A full archive disk through a recovery and a kill; pruning after a recovery | The first was filled. The second named the missing versions. |
| 12,000 switches and 5,000 services, with no other flows: drains, a change of 20,000 links, exports, import, history, backup | All worked. |
| 42 variants of a card, and 61 of `links.csv` with ducts | None was silently misread. |

## Seen once, with no case

- One exported folder cannot change the same link twice in a row. The second draft says that it "would undo newer changes".
- `service status` calls a service through a revoked firewall `down`, while `trace` delivers it and `audit` calls it a bypass.
- `import` takes NetworkX's `nan` for a duct.

## From reading, and not shown

- `receipts/*/objections` has mode 0700. After one refusal under `sudo`, the desk's own user could not use `--force`.
- A forced run whose check times out replaces the recorded objections by "unchecked", so later forced runs may be refused by turns.
- The files that fill a gap are younger than later versions' files. Whoever deletes "the oldest files" by date may delete newer versions.
- A sealed survivor logs `halted`. If it also sets `cairn_halted`, a slow recovery pages as a fork.
- A new archive on an empty disk gives up the backlog that the controllers kept for the lost one.

## Not tried

The console in a browser (its code was read), the alerts in Prometheus, an upgrade with real bridges, and liars during a recovery. The failed disks were unmounted volumes, and gave no EIO.
