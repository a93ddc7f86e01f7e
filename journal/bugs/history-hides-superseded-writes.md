# history-hides-superseded-writes

**Found by** the record check and the black box, in CI, and traced by a checker (a model) that wrote none of the code. **Area:** mirror.

**How it showed.** Two processes shared a key. `cairnctl history shop/` listed many puts twice, the first time with "the archive cannot tell whether it was refused", and `WriteHistory` gave those no outcome.
They were writes that [their nonces had voided](../runs-of-writes.md): 704 of 2,415 and 632 of 1,993 in two records. Receipts, lists of services and watches were right, and no write applied twice.

**Promise.** An outcome is unset only "if the archive has no view of this version". **Class:** wrong; after a theft, an operator cannot tell which of the thief's writes took effect.

**Cause.** The archive finds a write's outcome by the hash of its entry, and a voided write is saved with none.

**Fix.** The archive keeps such an outcome under the true hash, with `superseded` set, as a receipt has it. It has a reason too, or the last release's `cairnctl` would show it as applied. That now shows it as refused.

**The judges.** They were outdated too, and were first mended to excuse any write with no outcome. That hid this bug, and would have passed a cluster that voided writes for no reason.
They now work out from the nonces which writes must be superseded (`lab/kit/nonces`), and demand just those. They also demand the order of each of two holders, which they used to excuse.
`lab/check` already had the rule in its model.

**Tests.** `TestHistorySaysThatASupersededWriteChangedNothing` in mirror, six new faults in the record check's `-plant`, and five in the black box's doctored records.
