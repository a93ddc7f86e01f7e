# A refused command spoils a desk's receipts as evidence

**Found by** a tester (a model) of the operator's tools, at 7abe3d43.

**How it showed.** A second desk had once had a drain refused. After the loss of a site, `recover draft` was given every file in that desk's `receipts` folder. It failed with `objections/...: the snapshot is damaged, or the file is not a snapshot`.
It showed in 3 of 3 runs, and 2 of 2 controls with no refusal passed.

**Promise.** docs/operating/recovery.md tells the operator to give "the files in other desks' `receipts` folders". The released manual says the same, and its desks kept nothing else there.

**Class.** refusal

**Cause.** `Folder.Objections` (setup/desk/objections.go) keeps refusals among the receipts, and `readEvidence` takes any file without `.receipt` for a backup.

**Fix** (another model). They have a folder of their own, `objections`, beside `receipts`.

**Test.** `TestObjectionsAreKeptApartFromReceipts` in internal/setup/desk.
