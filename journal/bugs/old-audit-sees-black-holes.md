# old-audit-sees-black-holes

**Found by** a model tester of the fixes for bridges and routers.

**How it showed.** With new agents, the `audit` of 13b75d06 reported a black hole for each service behind an ingress filter, and exited with 1. Every packet arrived, and the new `audit` found no fault. That was so in 2 of 2 runs, and in each trial of the upgrade. The control, with released agents, passed. With no ingress filter, the old `trace` stops at a placeholder, and the old `audit` exits with 3.

**Promise.** The changelog says that the sixth release's clients go on working. Its step 7 names only staleness and the test of "saved".

**Class.** wrong. The area is ovs. The case needs `RELEASED`.

**Cause.** The old tracer does not know the condition `mislabelled`, so it followed each such flow of table 251 to its drop.

**Fix.** The view shows those flows with the condition `given back` as well, which the old tracer knows to be false of a packet that the ingress filter has passed. The old `audit` now exits with 3, since it cannot follow all of the new agent's flows.

**Test.** `lab/cases/ovs/old-audit-sees-black-holes`.
