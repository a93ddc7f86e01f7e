# The move lifted the filter of a VLAN that the operator forwards

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** Spoofed packets passed once the VLAN was shared again. The move had not been refused.

**Cause.** It counted no flow of table 250 that names a tenant's port, as that port leaves the bridge. But a twin brings it back.

**Fix.** Such a flow counts if any flow of the operator's may forward from that port.

**Test.** `lab/cases/leaks/move-lifts-tenant-ports-filter`, and `TestAMoveLeavesNoServicesPacketsToTheOperatorsFlows`.

**Cost.** More moves need `--force`.
