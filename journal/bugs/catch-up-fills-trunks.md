# catch-up-fills-trunks

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Two controllers restarted with empty disks, behind links of 40 Mbit/s. For a second or two the healthy five had no quorum.

**Cause.** A follower asked every peer for 2 MiB of pieces at once, and votes waited behind them. Runs of blocks had 2 MiB too, and came from any peer. So did the old blocks that the keeper fetches afterwards, which the case's author had not seen.

**Fix.** A peer at another site has a window that follows the delay of its answers, and is asked for short runs. [catch-up-on-narrow-links](../catch-up-on-narrow-links.md) has the trials and the cost.

**Tests.** `TestACatchUpMakesNoLongQueueBetweenSites`, whose queues were 650 to 780 ms without the window, and `TestAPeerAtAnotherSiteSendsAGapInShortRuns`.
