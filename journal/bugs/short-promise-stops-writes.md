# short-promise-stops-writes

Admitted by the builder (a model) of [the check of a new promise](latency-change-stops-writes.md).

**How it shows.** `apply` takes a latency that slow disks cannot keep, if fewer than three controllers have timed commits. All then turn stale, and the way back needs a controller's `--submit`.

**Cause.** `CheckPromise` takes a commit time that nobody has measured for 0.

**Fix** (another model). `apply` refuses a promise under the default of 500 ms until three controllers have timed commits. Down to the default it needs no timing, as a founding needs none, so an idle cluster can take back a long promise.
Commits that all fall in the histogram's first bucket now count as timed.

**Cost.** A cluster with no switches needs `--force` for a short promise. After a forced one, the way back is still `--submit`.

**Test.** `TestAShortPromiseIsRefusedUntilCommitsHaveBeenTimed`. It does not play the slow disks.
