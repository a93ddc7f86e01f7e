# void-order-seals-for-good

**Found by** a model tester of recoveries, by reading the fixes.

**How it showed.** `recover apply` sealed c5, one of three survivors. All controllers then came back but c7, another survivor. The old cluster saved a drain, which made the order void, and replaced c7.
c5 stayed halted: `withdraw`, `withdraw --force`, `apply`, a new `draft --accept-loss` and `unseal --abandon` all refused.
It showed in 3 of 3 runs. In 2 of 2 controls, where c7 came back, c5 voted again. With 13b75d06, `withdraw --force` frees it.

**Promise.** `recover withdraw` releases sealed survivors. If too few answer, a new draft with `--accept-loss` does. **Class:** hang, of one controller.

**Cause.** `Folder.Release` (`internal/rescue/seal.go`) takes only renunciations, here of all three survivors. A certified version that makes a lossless order void does not count, and nor does a certified change of the roster.
The way out that the manual gives fails, since controllers that have a quorum give no evidence.

**Fix.** `withdraw` asks the old controllers for their newest certificate. One past a lossless order stands for the renunciations. An order that accepts a loss may be in force beside a running old cluster, so its sealed survivor must still be replaced.

**Test.** `TestAVersionPastALosslessOrderLiftsItsSeals`, and `lab/cases/admitted/void-order-seals-for-good`.
