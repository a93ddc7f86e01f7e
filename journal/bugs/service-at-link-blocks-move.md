# One service at a link's port kept a switch from being moved

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** The move failed with "cannot have both the roles link and tenant".

**Cause.** It gave every port that a service names the role tenant.

**Fix.** A service at a link's port, the appliance's or a bridge's own is listed as stranded. If the old agent took its packets in there, a flow drops them at that port.

**Test.** `lab/cases/traffic/service-at-link-blocks-move`, and `TestAMoveLeavesNoServicesPacketsToTheOperatorsFlows`.

**Cost.** None.
