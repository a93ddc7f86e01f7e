# receipt-invents-reports-after-recovery

**Found by** a model tester of the core, by reading `cairnctl verify`.

**How it showed.** No switch had ever reported. Three controllers were lost, and the cluster was recovered. `cairnctl receipt s1` and `verify` then gave "valid receipt: version ... holds reports up to boot 2000000000, seq 0".
It showed in 3 of 3 runs. In 2 of 2 controls, where the three only restarted, it gave "holds no report".

By the code, each switch gets that receipt until it boots again, also after `--accept-loss`. The receipt then covers the very reports that the recovery gave up.

**Promise.** A receipt proves how far a switch's reports are saved, and `verify` checks that offline. **Class:** wrong.

**Cause.** `Editor.fenceStreams` (`internal/state/view/fence.go`) moves each stream to a position at which no report was signed. `checkReceipt` (`internal/cli/read/verify.go`) gives any position as that of a saved report, in text and in JSON.

**Fix.** `verify` takes a stream at the fence for one with no report. For a later boot it says that those from before the recovery are not proved.

**Test.** `TestAReceiptAfterARecoveryConfirmsNoReport`, and `lab/cases/core/receipt-invents-reports-after-recovery`.
