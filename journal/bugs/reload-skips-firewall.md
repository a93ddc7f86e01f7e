# Reloading a bridge sends packets round the firewall

**Found by** a tester (a model), at 5be4ffd7.

**How it showed.** The operator ran `ovs-ofctl --bundle replace-flows` with the agent up. Each of five reloads sent 28 to 181 of a tenant's packets out of the operator's uplink. At 42bdc56f the third reload sent 461, and the control none.

**Class.** leak.

**Cause.** The reload deletes Cairn's flows with the rest. Until the agent has put them back, the operator's flows take the tenant's packets.

**Fix.** Tenants' ports are in [a bridge of Cairn's own](../pipeline-contract.md), which has no flow of the operator's. If that one is reloaded too, packets are dropped until the agent has put it right. A plain output cannot leak meanwhile, since all its ports are `protected`.

**Test.** The case `ovs/reload-skips-firewall`. It reloads both bridges.
