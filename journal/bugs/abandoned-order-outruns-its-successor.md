# abandoned-order-outruns-its-successor

**Superseded** by [epochs](../epochs.md), which replaced the mechanism and the tests that are named here, wholly or in part.

**Found by** the last tester of the operator's tools (a model), by reading the fix for [starting-controllers-oppose-no-order](starting-controllers-oppose-no-order.md), and then on real controllers.

**How it showed.** After a site's loss an order was signed, handed to c7, and abandoned. The operators signed a second for the same epoch with `--force`, and carried it out. c7 kept the first, and so played the liar.
`cairnctl link` then ran with the trust file from before the loss, and with three honest controllers of the new epoch in reach. In 30 runs of 30 it followed the abandoned order and wrote it to its trust file.
It called the honest controllers liars, and every read failed, also in later runs. When c7 applied the second order, all 10 reads were fresh.

**Cause.** A client follows an order that has not begun unless somebody opposes it (`unopposed` in `client/epochs.go`). Only a certificate of the old epoch, or a reply with no version and no change, does so.
An honest controller's reply holds the other order and a certificate of that order's epoch, and counts as consent.

That was the third hole in one rule, so I looked for what they shared. The client made a guess, from whoever was in reach, and could never take it back.
I found a fourth by reading: an order that nobody opposes, because the cluster is halted, and that is abandoned afterwards.

**Fix.** An order that has not begun is now only *supposed* (`client/supposed.go`). The client reads by it, but does not save it, give it out by `Trust`, or hand it to a copy. It goes on asking as a member of the old epoch, so
whatever has really begun replaces the order at the next poll. Every 5 s it asks again who opposes, and drops the order if anyone does. And consent is now spelled out: a reply must offer this very order, or show a version that the order spares.

**Tried first.** Following no order before its first block, as switches and mirrors do. That brings back [no-read-at-recovered-version](no-read-at-recovered-version.md), and two tests said so.
A lease that simply lapses would fail one read every 5 s of a real recovery, so the second question is asked in the background.

**Cost.** Until the first block each poll takes a second round trip, and each run of `cairnctl` asks afresh. A client that drops an order goes back by one number, from the order's version to the one that it was made from.

**Tests.** `TestNoReaderFollowsAnAbandonedOrderOnceAnotherHasBegun` and `TestAClientComesBackFromAnOrderThatIsAbandonedLater` in `client`.

**Checked** by the tester on real controllers: with the fix, 10 clients of 10 followed the order that was carried out, in each of two runs.

**Tried again** by the tester of the last fixes (a model). Running readers went through three real recoveries under load, one with a loss, and came back from an abandoned order within 3 s of the first new receipt; the one find was [supposed-order-hides-earlier-changes](supposed-order-hides-earlier-changes.md).

**Undone in parts** by the engineer who tidied the code (a model). The second test fails if the client enters the order for good, and if it never asks again. It passes if the floor does not retreat, since its client reads no version of the order's own.
`TestAClientThatReadAnAbandonedOrdersVersionReadsThoseOfAnother` does, and fails then.
