# A watch of services stayed fresh through a cut, and then slept

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** `service watch` lost its network for 6 s and did not say so. It then missed a removal for over 10 s.

**Cause.** It turned stale only when a read had failed three times. It rested four times as long as the last list took, the cut included.

**Fix.** The watch has its own clock: it is stale once no list has come for 2 s, or if the list took that long. It rests for a second at most.

**Test.** `TestAWatchOfServicesSaysThatItIsCutOffAndThenCatchesUp` in `client`, and `lab/cases/clients/service-watch-sleeps-after-cut`.
