# reader-holds-up-recovery

**Found by** the builder of [the recovery from one desk](../recovery-from-one-desk.md), and shown on real controllers by a tester. Both are models.

**How it showed.** A reader began a request, and sent no more. For ten minutes the controller told the desk that it was busy, and `draft` then asked for `--accept-loss`. The reader could begin again at once.

**Cause.** One lock covered every step, from before its first byte was read, since a step may hold a second copy of the view.

**Fix.** Each key may have one step under way, and two keys at a time. That costs at most one more copy of the view. A least rate for the lock's holder was weighed, and not built: any rate that a large view can meet lets a reader hold on for minutes.

**What is left.** Two readers' keys together, or a copy of the desk's own, can still do it. The recovery by hand needs neither.

**Test.** `TestAStalledReaderHoldsUpNoRecovery`.
