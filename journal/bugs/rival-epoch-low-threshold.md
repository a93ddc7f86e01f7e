# rival-epoch-low-threshold

**Found by** a reviewer (a model), on real controllers. It is what [rival-orders-from-two-halves](rival-orders-from-two-halves.md) and [rival-epoch-from-old-trust](rival-epoch-from-old-trust.md) had left.

**How it showed.** With two of five, two operators replaced a controller. After the loss of every disk, the other three signed an order for the same epoch from the founding trust file. No switch could follow. The cluster said that it was well, and a fresh route crossed a link
that had been cut for 30 s. Two of three did the same with keys from a safe, which lacked their lists.

**Cause.** A majority shares a signer with another majority, but not with any two of five. And the lists beside the keys were the only defence: once the rival had begun, nothing noticed, and no order could bring both sides together.

**Fix.** An order needs max(majority, m − k + 1) signers. A desk's receipt of the change of members leads the draft to the right epoch. Failing both, a switch shows its lineage, the controllers halt, and the next order supersedes the rival, whose followers cross.
See [voiding an order](../voiding-an-order.md).

**What is left.** A switch shows its lineage only to a controller that it knows. If the order keeps none, each switch needs the new trust file by hand anyway.

**Tests.** `TestAnOrdersSignersIncludeOneOfAnyChangesSigners`, `TestAnOrderSupersedesTheHistoryThatItIsGiven`, and `TestASwitchShowsARivalMembershipAndTheNextOrderSupersedesIt` on real programs.
