# empty-controller-blocks-recovered-reads

**Superseded** by [epochs](../epochs.md), which replaced the mechanism and the tests that are named here, wholly or in part.

**Found by** the last tester of the operator's tools (a model), on real controllers.

**How it showed.** Four survivors had applied a recovery order, and the new machines were not up yet. One of the removed machines booted with an empty disk, as its service was still enabled.
`cairnctl link` with the old trust file then failed 10 times of 10, with "the certificate is of a newer epoch". Without that machine it gave the order's version, tagged stale, 5 times of 5. Nobody lied.

**Cause.** Since [starting-controllers-oppose-no-order](starting-controllers-oppose-no-order.md), a reply with no version counts against an order that has not begun (`unopposed` in `client/epochs.go`).
A controller that is starting soon shows one. One with an empty disk and no quorum never does.

**Fix.** Such a reply is passed over once f+1 controllers offer the order, since the operators have then really given it to an honest one. If that guess is wrong, the client
[takes it back](abandoned-order-outruns-its-successor.md) within 5 s of a controller's showing a later version.

**Cost.** None. With fewer than f+1 known survivors, an empty controller still keeps clients from the order until its first block.

**Test.** `TestAControllerWithAnEmptyDiskKeepsNobodyFromTheRecoveredVersion` in `client`.

**Checked** by the tester on real controllers: with the fix, 5 reads of 5 gave the order's version, tagged stale, in each of two runs.

**Tried again** by the tester of the last fixes (a model). With four real survivors up and the lost site frozen, reads gave the order's version, tagged stale, though a new `cairnctl` took over 3 s for it.
