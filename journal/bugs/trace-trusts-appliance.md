# trace-trusts-appliance

**Found by** the model that wrote [filter-step](../filter-step.md), as a limit of that design. Another model then reproduced it.

**How it showed.** An appliance dropped all 20 packets. `trace` said "delivered", and `audit` ended with 0.

**Cause.** `follower.toAppliance` gives every packet back.

**Open.**

**Test.** `lab/cases/ovs/trace-trusts-appliance`.
