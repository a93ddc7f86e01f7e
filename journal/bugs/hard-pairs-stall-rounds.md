# hard-pairs-stall-rounds

**Found by** the model that wrote [diverse-pairs](../diverse-pairs.md), as a limit of that design. Another model then reproduced it.

**How it showed.** Four pairs on twelve links with tangled ducts were charged 9,100 searches in one round, whose bound is 256.

**Cause.** `rerouteSome` looks at its budget only after each eight services.

**Open.**

**Test.** `TestHardPairsKeepToARoundsBoundOnSearches`.
