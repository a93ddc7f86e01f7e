# abandoned-order-leads-off

**Superseded** by [epochs](../epochs.md), which replaced the mechanism and the tests that are named here, wholly or in part.

**Found by** the fixer of readers and mirrors (a model), in checking a stated limit: that only a party which has seen later versions can tell that an order was abandoned. Those that had seen them could not always tell either.

**How it showed.** On real controllers and agents, an order with `--accept-loss` was signed and then abandoned. Six controllers were unsealed, and saved a flow of each of three switches. The seventh applied the order, which is all that a liar
needs to do. Two of the switches, each with a receipt from after the draft, followed it, rewrote their trust files, and had no further report saved. `cairnctl` followed it too.

**Causes.**

1. Since [returned-sites-split-cluster](returned-sites-split-cluster.md), switches and readers followed an order that accepts a loss whatever they had seen. Later versions do not tell an abandoned order from lost sites that have come back.
2. A party judged an order only by its own memory. A restarted agent, a new `Client.Copy` and every run of `cairnctl` have none, and followed an abandoned order that loses nothing as well.

**Fix.** What tells the two apart is whether the order's epoch has begun, and a liar cannot forge the certificate that shows it (`Lineage.Begun`).

- Agents, mirrors and copies take a recovery from a controller only with a certificate of the new epoch. They had no use for it sooner. An agent keeps the order aside until that home's first record.
- A client must also read while the new controllers have no quorum ([no-read-at-recovered-version](no-read-at-recovered-version.md)). Without such a certificate it first asks all the controllers that it knows for their newest, for up to 2 s,
  and does not follow if any of them, or its own memory, shows a version that the order does not spare.
- A removed controller passes the order on, but never gets such a certificate. So whoever is offered an order without one also asks the controllers that it names. An agent dials the homes that it would have; a reader asks
  them all, at most every 5 s for each server that offers it.

No message changed, so it needs nothing new of the controllers.

**Tests.** `TestOneLiarLeadsNoReaderOffWithAnOrderThatWasNeverCarriedOut` in client and `TestASwitchFollowsNoOrderThatWasNeverCarriedOut` in internal/switches/reporter fail without it.
`TestAReaderLeavesLostSitesThatCameBackOnceTheRecoveryHasBegun` and `TestASwitchAsksTheNewControllersAboutAnOrderFromARemovedHome` guard the earlier fix. In the same run on real processes nobody followed the order, and every flow was saved.

**Wrong guess.** The first fix did not ask the new controllers, as I took it that a switch would soon find a kept one. With one kept and five removed ones back, real switches took up to 70 s, and one run of three
ended with a switch still in the old epoch.

**A way not taken.** Following an order that f+1 controllers offer fails both ways: a recovery may keep only one that the party knows, and the honest controllers that an order removes pass it on at a liar's word.

**Cost.** A client makes one more request at a recovery, and may wait 2 s before its first read if the new epoch has no block yet. A liar with an abandoned order can have each of its switches keep three more connections.

**What is left.** Controllers were [mended later](abandoned-order-stops-controllers.md), by the same rule.
A client that has seen nothing later, and gets no honest answer in those 2 s, still follows. So do agents and clients of earlier releases.
