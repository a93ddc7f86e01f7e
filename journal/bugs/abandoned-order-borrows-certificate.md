# abandoned-order-borrows-certificate

**Superseded** by [epochs](../epochs.md), which replaced the mechanism and the tests that are named here, wholly or in part.

**Found by** a model, by reading, and shown on real controllers by the last tester of the operator's tools (a model).

**How it showed.** An order to go on with four survivors was signed, and abandoned when the lost site came back. An ordinary eviction later began epoch 2. Two of the seven controllers then lied:
they offered the order, with a true certificate of epoch 2 that they had cut down to three votes of the order's members. `cairnctl route` with the founding trust file followed the order and saved it.
Four controllers tolerate one liar, so two signatures now made a route, and it printed the liars' route round the firewall, tagged fresh. That was so in 80 reads of 80 with the honest controllers 24 ms away.
With all equally near, 5 clients of 20 followed, and one read of 40 was wrong. When the liars altered only the routes, all 40 reads were right.

**Cause.** `Lineage.Begun` asks only that a quorum of the order's members has voted in an epoch of that number. A vote does not name its list of controllers, so the votes of another list pass, and the client then asks nobody else.
Agents, mirrors and controllers use the same check. They were not tried.

**Fix.** A vote now names its list, with no new field. From an order with terms on, each controller makes its vote's counter end in a set bit and 23 bits of the roster's hash, and a commit vote with any other is invalid (`cert/counter.go`).
The counter is already signed, and need only rise. Every party checks certificates through that one function, so agents, mirrors and controllers are covered too.

A second way to the same false route needed no certificate: a client that only supposed the order took the smaller list's f. It now keeps the larger of the two until the order has begun.

My first version had a hole, which the same tester found by reading it. Counters of an ordinary epoch rise by one, and so passed through every mark about once a day. One such vote and two liars' make a certificate of four.
Ordinary counters now skip all values with that bit (`TestAnOrdinaryCounterNeverComesToAnOrdersMark`).
The engineer who tidied the code (a model) undid each half. The test failed without the skip, but passed with marks that lack the bit, since its one order's hash had the bit anyway. It now tries 16 orders, and fails for both.

**Ways not taken.**

- Signing the roster's hash is the plain way. But agents of the last release could then verify nothing after a recovery, and an upgrade of 12,000 takes days. That seemed likelier than this bug.
- A proof of the roster under the certified root, or the headers back to the anchor, would change four protocols, and the headers would have to be kept for ever.
- Starting the terms at a number from the hash would work as well, but operators read those numbers.
- Asking only f+1 of a certificate's votes for the mark fails where the order's f is 1 and the cluster has two liars.

**Cost.** Two lists share a mark by chance once in 8 million. A drafter can search for such a list in seconds, so signers refuse one: see [order-ground-to-same-mark](order-ground-to-same-mark.md). After a recovery, counters rise in steps of 2^24, which lasts a century at 200 votes a second, and a vote is about four bytes longer.
An order that an earlier release drafted has no terms, and no such protection.

**Tests.** `TestNoCertificateShowsThatAnAbandonedOrderHasBegun` in `cert`. `TestAnotherListsVotesDoNotShowThatAnOrderHasBegun` and `TestTwoLiarsSignNoRouteUnderAnOrderThatHasNotBegun` in `client`.

**Checked** by the tester on real controllers. The first version's hole gave 80 false routes of 80, with the order's time chosen so that a counter met its mark within a minute. With the second, both attacks gave 40 true routes of 40.
Agents of the last two releases went on reporting through two recoveries. One doubt was only read: a survivor's last counter is part of the list's hash, so a liar that is sealed again for a second order, and can foresee the rest of it, might steer that order's mark.

**Tried again** by the tester of the last fixes (a model). Two real controllers kept an abandoned order for four while an eviction began the same epoch: agents, an archiving mirror and wiped controllers with the founding trust file stayed with the cluster, as did 20 new clients of 20. Neither controller forged a certificate.
