# A drain overbooked a link without a word

**Fixed** before any release. Found by a tester (a model).

**How it showed.** `drain --duct --wait` moved 950M onto a link of 500M, and said that the traffic had left. Services stopped 30 s later. Only a dry run said that capacity was not judged.

**Fix.** The guard, previews and `simulate` [judge it](../foretelling-overbooking.md), and such a drain needs `--force`.

**Test.** `TestSimulateAndThePreviewsNameTheServicesThatFindNoRoom`.
