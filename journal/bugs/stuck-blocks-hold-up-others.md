# stuck-blocks-hold-up-others

**Found by** the tester of the core and a reviewer of the code (both models), by reading.

**How it showed.** Only in a test. With one write of the kept blocks hung, no checkpoint would end, so the log would grow for ever; and a mirror's request would keep its turn of the bulk queue.

**Cause.** Both waited without limit for files that the controller itself never needs.

**Fix.** Each waits 5 s. While that work is still stuck, later checkpoints go on at once and mirrors get an error, which they do not take for "gone".

**Test.** `TestAStuckWriteHoldsUpNoCheckpointAndNoReader`.

**Cost.** A crash in that state leaves a gap in this controller's kept blocks, which the others fill.
