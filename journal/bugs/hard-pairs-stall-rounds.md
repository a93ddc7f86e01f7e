# hard-pairs-stall-rounds

**Found by** the model that wrote [diverse-pairs](../diverse-pairs.md), as a limit of that design. Another model then reproduced it.

**How it showed.** Four pairs on twelve links with tangled ducts were charged 9,100 searches in one round, whose bound is 256.

**Cause.** `rerouteSome` looks at its budget only after each eight services.

**Fix.** Pairs are searched one at a time, and a round stops at the first that passes its bound. Eight used to be searched together.

**Test.** `TestHardPairsKeepToARoundsBoundOnSearches`.
