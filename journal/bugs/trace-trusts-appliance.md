# trace-trusts-appliance

**Found by** the model that wrote [filter-step](../filter-step.md), as a limit of that design. Another model then reproduced it.

**How it showed.** An appliance dropped all 20 packets. `trace` said "delivered", and `audit` ended with 0.

**Cause.** `follower.toAppliance` gives every packet back.

**Fix.** Such a way ends with "may get past its appliance", and counts as unfollowed. Faults beyond the appliance are still found. See [ports' traits](../port-traits.md) for the cost.

**Test.** The case `ovs/trace-trusts-appliance`, and `TestAnApplianceIsNeitherBlamedNorTrusted`.
