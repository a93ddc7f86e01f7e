# sentry-drops-doorless-port

**Found by** a model tester of the fixes for bridges and routers.

**How it showed.** One tenant had a service for 0.0.0.0/0 on its own port. The operator's flow then got 0 of 20 packets that an OpenFlow controller sent with `in_port=controller actions=table`, while the agent ran. It also got 0 of 20 from a port that no service names, which was added while the agent was dead. That was so in 2 of 2 runs. The control, with a service for another prefix, passed, and so did 13b75d06.

The journal's entry on sentries gives the second as a cost, but the manual says it only of services with no first port. The first is stated nowhere.

**Promise.** A service with a first port takes only that port's packets, and the operator's flows take the others. A bridge whose agent is dead goes on forwarding.

**Class.** drop. The area is ovs. It is new in acf55edd.

**Cause.** A sentry takes its prefix from any port and asks the door. `noDoor` drops a packet whose in-port has none, and the controller's never has one.

**Half fixed.** A controller's own packets now have a door that stops nothing. The rest cannot be fixed together with `replugged-tenant-falls-to-table-0`: a flow sees only a port's number, so with no agent a stranger's new port and a tenant's replugged one look the same. The bridge drops for both, and the manual says so.

**Closed.** The operator's ports and flows now have a bridge to themselves, in which Cairn writes nothing.

**Test.** The case `ovs/sentry-drops-doorless-port`.
