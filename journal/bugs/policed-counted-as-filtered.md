# Policed packets were also counted as a filter's drops

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Behind an ingress filter that tracks connections and passes all, every policed packet was a drop too.

**Cause.** Drops are what the first flow took and the last did not. A datapath credits all the flows of one pass whatever their meter does, but `ct` starts a second pass, which a policed packet never reaches.

**Fix.** Where there is a second pass, the policer's count is taken off. See [the design](../counting-each-packet-once.md).

**Test.** `TestPolicedPacketsAreNoFiltersDrops`, and `lab/cases/answers/policed-counted-as-filtered`.
