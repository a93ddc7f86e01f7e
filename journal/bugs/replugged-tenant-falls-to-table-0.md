# replugged-tenant-falls-to-table-0

**Found by** a model tester of tenants and filters.

**How it showed.** With three controllers down, the port of a tenant was taken out and put in again. All 20 packets for the prefix of its service left by a default route in table 0, and met no firewall. It showed in 2 of 2 runs, and not in 1 control.

**Promise.** A packet leaves by the port and VLAN of its own service, or not at all (P129). The manual leaves to table 0 only the packets that no service is for.

**Class.** packet.

**Cause.** `session.orphans` in `agent/ovs/install.go` removes the first rule of the old number. Only a first rule with no port asks for a bar (`fitted` in `agent/ovs/fit.go`), so nothing keeps the packets from other flows.

**Fix.** On a bridge, every service with a first port has a guard by that port's name, and the agent keeps a [sentry](../sentries.md) in table 0 for each such guard's prefix and VLAN.

**Test.** The case `ovs/replugged-tenant-falls-to-table-0`, and `TestNoFlowOfTheOperatorsTakesATenantsPacket` in `agent/ovs`.
