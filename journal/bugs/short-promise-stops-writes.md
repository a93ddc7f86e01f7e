# short-promise-stops-writes

**Open.** Admitted by the builder (a model) of [the check of a new promise](latency-change-stops-writes.md).

**How it shows.** `apply` takes a latency that slow disks cannot keep, if fewer than three controllers have timed commits. All then turn stale, and the way back needs a controller's `--submit`.

**Cause.** `CheckPromise` takes a commit time that nobody has measured for 0.

**A fix to try.** Let a stale controller that votes take a reader's change that only raises the latency. Refusing until commits are timed would make every idle cluster need `--force`.

**Test.** `TestAShortPromiseIsRefusedUntilCommitsHaveBeenTimed` shows that the change is taken. It does not play the slow disks.
