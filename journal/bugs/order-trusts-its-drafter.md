# order-trusts-its-drafter

**Found by** the tester of the operator's tools (a model), as a lead from reading the code. The tests below were its first reproduction.

**How it showed.** One drafter with no operator's key could take the cluster, with honest signers. It had two ways.

1. The order carries its own trust file, and "the operators do not change" was checked against that. With a false one that listed the drafter's key already, the order
   seemed to change no operator, and its signatures were good under the true list too. False controllers could be shown as "keep" in the same way.
2. The signers saw six bytes of a root. The view behind it could hold any plan, keys and links.

**Cause.** What the signers were shown was neither signed nor checked.

**Fix.** The order signs the hash of the founding roster of the trust file that it carries, and `Lineage.Follow` refuses it under any other. All else in a trust file is proved from that roster.
The folder's `view` is now the version from before the recovery, with the quorum's votes for it. `show`, `sign` and `apply` work the root out from it (`Order.Start`). They also print the operators and the accepted loss.

**Not taken.** Asking each signer for a trust file of their own works only if they have one, and needs a fresh one. Checking the view only in `apply` is too late, since controllers also fetch it from peers.

**Left.** A drafter can still name an old version. The signers see its number and time, and [those who have seen later ones refuse](abandoned-order-erases-saved.md). Parties of older releases do not check the founding roster.

**Cost.** Signers need the whole folder, about 70 MB at full size, and each of the three commands loads the view and recovers it once. That was not timed at full size.

**Tests.** `TestAnOrderWithAFalseTrustFileIsFollowedByNobody`, `TestADrafterCannotSlipInAViewOfItsOwn` and `TestSignersWorkOutTheViewThatWasDrafted`.
