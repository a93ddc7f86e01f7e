# A running deriver and a fresh one differ after an ingress returns with no rule

**Found by** the deriver's property test, on seed 83260.

**How it showed.** A fresh deriver removed a former chain's egress rule, and the running one did not. Their signatures for that round would not have matched.

**Class.** delay.

**Cause.** Whether such a chain may stay had just come to depend on whether its ingress is `restored`. A switch's return had only the services judged again that had a rule there.

**Fix.** It has all judged again that start there.

**Test.** `TestHistoriesThatOnceFailed` in internal/controller/paths.
