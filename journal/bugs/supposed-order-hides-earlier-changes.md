# supposed-order-hides-earlier-changes

**Superseded** by [epochs](../epochs.md), which replaced the mechanism and the tests that are named here, wholly or in part.

**Found by** the tester of the last fixes (a model), on real controllers. It came with the fix for [abandoned-order-outruns-its-successor](abandoned-order-outruns-its-successor.md), and was never released.

**How it showed.** A cluster had been through a recovery and the replacement of a controller, and the site that the recovery removed was running again. In a second recovery two survivors had started.
`cairnctl link` with the founding trust file then failed in 19 and 17 runs of 20, with "the certificate is of a newer epoch". With the removed site stopped, all 20 gave the order's version, tagged stale. No answer was wrong.

**Cause.** The client judged all the changes that a controller offered as one. If they ended in an order that had not begun, it kept none, though those before the order were in effect. So it asked the founders about the order,
and the removed ones, which showed no certificate, counted against it. By the code it also took the number of liars from the founders' list and the order's, and not from the list between them.

There was a second way. A client that already supposed the order dropped it when a slower controller showed an earlier epoch to be in effect, and then would not ask about it again for 5 s.

**Fix** (the same tester). The client first enters as much of an offer as is in effect, and judges only the rest. Entering an epoch lets each controller set off an inquiry at once. A liar gains one inquiry for each real epoch.

**Wrong guesses.** I took the second way for the cause, and three set-ups that were built on that showed nothing. A client that printed each reply showed the first.

**Cost.** None.

**Tests.** `TestAChangeOfMembersIsKeptThoughAnOrderAfterItIsOnlySupposed` and `TestLateNewsOfAnEarlierEpochKeepsNobodyFromTheRecoveredVersion` in `client`. Both fail without the fix. With it, 40 reads of 40 passed on real controllers.
