# fetched-view-saved-slowly

**Fixed.** Found by the engineer who traced slow restarts (a model).

**How it showed.** At the national size, a controller that had been down for 27 s caught up, and then did not vote for over 4 s.

**Cause.** It had fetched a view, and may not vote until that is saved. Checkpoints sync after every 256 KiB, so that the log's syncs do not wait behind them. Only a controller that had lost its memory was spared that.

**Fix.** The replica marks the checkpoint that its vote waits for, and that one is written without pauses. It took 0.7 and 1.1 s, from 5.5: see [head-start](../head-start.md#after-27-s-down).

**Tests.** `TestOnlyTheCheckpointOfAFetchedViewIsAwaited` in internal/replica, and `TestOnlyAControllerThatCannotVoteWritesWithoutPauses` in internal/storage/snapshot.
