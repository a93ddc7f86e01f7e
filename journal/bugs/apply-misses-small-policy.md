# apply-misses-small-policy

**Found by** the model testers who drew up this round's list of bugs.

**How it showed.** It was read in the code, and shown by the test. A change takes the role from one of two firewalls, and the other fails before `apply`. Every route under a policy between two small regions was lost with no objection.

**Cause.** `apply` saw only a sample of 2,000 pairs.

**Fix.** The preview also counts, over all pairs, those that each policy leaves with no waypoint. A policy with more of them is a harm.

**Test.** `TestApplySeesTheLossOfAPolicyThatNoSampledPairIsUnder`.
