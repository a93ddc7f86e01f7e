# replugged-tenant-escapes-ingress-filter

**Found by** a model tester of the clients and connectors.

**How it showed.** The manual's ingress filter stopped a tenant from spoofing its source address. The tenant's port was taken out of the bridge and put in again under its name, as when a virtual machine restarts. The service came back by itself, and 20 of 20 spoofed packets arrived. `audit` exited with 0.
It showed in 3 of 3 runs. With the port left in, none arrived in 2 of 2 controls.

**Promise.** `docs/using/filters.md` says that this filter "stops a tenant from spoofing its source address", and a filter that is lost is to drop (P126, P128). No promise speaks of a port's new number, and the flows are the operator's. But the manual gives no warning, and it is Cairn that opens the new number to the service.

**Class.** hole. It takes only plain use, and lasts until the operator writes the filter again.

**Cause.** A flow names a port by its number, and the port returns with a new one. Cairn's first rule goes by the name, so `portTable.encode` in `agent/ovs/encode.go` writes it again for the new number.
The filter's flows keep the old number. `noteOperatorsFilter` in `agent/ovs/lostfilter.go` still counts them as a whole filter, so the tenant's packets meet only `screenMisses`, which passes them. `session.orphans` looks only at Cairn's own rules.

**Fix.** The agent notes which port each number of the filter stood for, also in a flow for its next run. A port that returns under another number is shut until each of those flows is written again or deleted, and `audit` shows a black hole.
To move the flows would have kept the service up, but they may belong to another controller. To shut all misses would stop every tenant whenever one leaves.

**Test.** `TestAPortThatLeavesItsIngressFilterBehindIsShut` in lab/ovs, and the case `ovs/replugged-tenant-escapes-ingress-filter`.
