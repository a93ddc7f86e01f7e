# spent-seal-stops-start

**Found by** a model tester of recoveries, by reading the fixes.

**How it showed.** After a finished recovery, c5's file `seal` was emptied. c5 did not start, and said to run `recover apply` or `recover unseal`. Both gave the same error.
It showed in 3 of 3 runs. In 2 of 2 controls, where `owner` was emptied, c5 voted again. 13b75d06 leaves no such file.

**Promise.** A controller whose folder is damaged has lost its memory, catches up and rejoins. **Class:** hang, of one controller.

**Cause.** Each survivor now keeps its stance in `seal` for good. `parseSeal` (`internal/storage/store/seal.go`) takes any damage for a binding seal, and both commands read the file first.

**Fix.** A damaged seal costs the folder its memory, and is removed. The controller then votes only after a rejoin, as with an empty disk.

**Test.** `TestADamagedSealCostsOnlyTheMemory`, and `lab/cases/admitted/spent-seal-stops-start`.
