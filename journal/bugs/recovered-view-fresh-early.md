# recovered-view-fresh-early

It was what was left of [rival-epoch-low-threshold](rival-epoch-low-threshold.md).

**How it showed.** A recovered epoch is fresh from its first block. Its links were as before the loss until their switches reported, so a fresh route could cross one that had been cut meanwhile, with no warning. That was usually seconds.
It had no end if the switches followed a rival list of controllers and reached none of the order's.

**Cause.** Fresh means that a quorum is in touch, and says nothing of the switches. What the view says of them is who is absent, and a recovery carried that over from before the loss.

**Fix** (a model). A recovery marks every switch absent. Each link is then unvouched until one of its ends reports in the new epoch: routes avoid it where they can, and the signed answer names it where they cannot.
Orders of earlier releases give the roots that they signed, since the rule goes by the roster's format.

**Not taken.** Tagging all reads stale until some share of the switches is back. Any share is wrong for the rest, one stolen key could end a wait for the first, and `plan apply` would have needed a way to work on a stale view.

**Cost.** While no switch is back, all links weigh alike, so a route is the one of fewest hops.

**Test.** `TestAfterARecoveryALinkIsUnvouchedUntilAnEndIsBack`.
