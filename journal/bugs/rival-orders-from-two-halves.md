# rival-orders-from-two-halves

A majority was not enough: see [rival-epoch-low-threshold](rival-epoch-low-threshold.md).

**Found by** a tester of the operator's tools (a model), as a lead. An engineer (a model) showed it on the real programs.

**How it showed.** With two of four operators to sign, operators 1 and 2 signed an order that kept c4 to c7, and 3 and 4 one that kept c1 to c4. Both were "ready to apply", and c7 and c1 entered two different epochs 2.

**Cause.** The manual says that `sign` refuses a second order. That rests on a signer who is asked for both, and only majorities are sure to share one. Any threshold was allowed, and adding a fourth operator to two of three gives two of four.

**Fix.** `recover apply` wants a majority's signatures, and `show` and `sign` call the order not ready until then. The first quorum gets an order only through `apply`.

**Not taken.** Refusing such thresholds would not help the clusters that have one, and a low one does no harm to ordinary changes, of which the cluster commits one. Having controllers and switches demand the majority would
make stored lineages invalid, and leave no recovery when half the keys were lost with a site. For that case `apply` has `--force`.

**Left.** This guards honest operators from each other. Any k who mean harm own the cluster, as before. With such a threshold, a change of controllers can still be signed by operators of whom none signs a later order.

**Test.** `TestTwoHalvesOfTheOperatorsCannotEachCarryOutAnOrder`.
