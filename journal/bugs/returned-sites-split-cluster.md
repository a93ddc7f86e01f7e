# returned-sites-split-cluster

Partly superseded by [voiding an order](../voiding-an-order.md): a site that returns before the first block now makes the order void.

**Found by** the tester of the fixes to recoveries and convictions (a model), on real controllers and agents.

**How it showed.** Five controllers went dark. The other two were sealed, and an order was drafted with `--accept-loss` and signed. The five came back while the new machines
were set up, and saved the switches' reports. Then the order was applied. Two clusters were fresh from then on. The recovered one said that all seven were well, heard no
switch, and gave a fresh route across a link whose cut had a receipt.

**Causes.**

1. The fix of [abandoned-order-erases-saved](abandoned-order-erases-saved.md) had every party hold an order to the time of its accepted loss. The old quorum passes that with
   its first block, so every switch called the order void. This showed in every run, and was never released.
2. Nobody told a removed controller of a change that it had slept through. It called the kept ones, was taken for a stranger, and went on. With a quorum of its kind, it kept every
   switch that had no kept controller for a home. With one controller kept, this showed in one of two runs of 8d4d74e.

**Fix.** An order that accepts a loss is held to its time only by the controllers that it keeps, which would erase their later versions (`Lineage.FollowAs`). Switches, readers and removed
controllers follow it. An order that loses nothing is held to that by all, as before. And a controller asks every peer that is not connected for news, once a second, where it
asked only if more than f were missing. A former member is answered up to the change that removed it (`Lineage.KnownTo`).

**Wrong guess.** I took the first cause for the only one, as my first test showed a removed controller following the order. On real processes it never heard of it.

**Cost.** One more dial a second to each peer that is out of reach. What the removed controllers save after they come back is lost, as the operators accepted a loss. It stays in their folders,
but `backup` refuses those. A lying controller that holds a signed and abandoned order of this kind [could stop the controllers that it removes](abandoned-order-stops-controllers.md), and [could lead switches off](abandoned-order-leads-off.md). The kept ones lose nothing.

**Tests.** `TestLostSitesThatComeBackKeepNobodyFromTheRecovery` and `TestAControllerLearnsThatItWasRemovedWhileItWasDown`. The order of
`TestAnAcceptedLossEndsWhenTheOrderIsDrafted` had removed the two controllers that it asks, and now keeps them.
