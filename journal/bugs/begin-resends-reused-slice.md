# begin-resends-reused-slice

**Found by** the testers who drew up the list of bugs (models), on real programs.

**How it showed.** Two processes shared a key, and each refilled one slice between calls of `Begin`. Writes got receipts, but their services were never saved.

**Cause.** `Begin` kept the caller's slice. When a rival took the number, the write was signed again with whatever the slice held by then.

**Fix.** `Begin` encodes the operations once, and keeps only what it decodes from those bytes. That covers a caller who changes the messages too.

**Test.** `TestAWriteThatLosesItsNumberKeepsTheOperationsThatItBeganWith` in client.
