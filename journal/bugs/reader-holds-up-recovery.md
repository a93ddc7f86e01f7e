# reader-holds-up-recovery

**Found by** the builder of [the recovery from one desk](../recovery-from-one-desk.md), and shown on real controllers by a tester. Both are models.

**How it showed.** A reader began a request, and sent no more. For ten minutes the controller told the desk that it was busy, and `draft` then asked for `--accept-loss`. The reader could begin again at once.

**Cause.** One lock covered every step, from before its first byte was read, since a step may hold a second copy of the view.

**First fix.** Each key could have one step under way, and two keys at a time. So two keys together still did it. A least rate for the lock's holder was weighed, and not built: any rate that a large view can meet lets a reader hold on for minutes.

**Fix.** Any number of keys may each have one step. Nothing that they share is held while a reader is waited for: the folder is read by one at a time, and all readers of the evidence
are sent one copy of the view, which a newer one cuts off. Only the sending of an order's view has two places, and that takes an order in force.

**What is left.** A thief with a copy of the desk's own key can still take that key's turn. Any other reader's key serves, and so does the recovery by hand.

**Test.** `TestAStalledReaderHoldsUpNoRecovery`.
