# adoption-deletes-ports-qdisc

**Found by** a model, as a tester who wrote none of the code. 17bc9f12 has it too, and [the list of settings](../carrying-settings.md) left it.

**How it showed.** `tc` limited a port of the operator's bridge to 1 Mbit/s. `port adopt` succeeded with no word, and the limit was gone. So was an ingress qdisc, which is where filters of `tc` hang. Adding other ports to the bridge had left both alone. A limit in the port's `qos` stayed.

**Cause.** `ovs-vswitchd` resets the qdiscs of a device that joins a bridge. The adoption judges only the database, the bridge's port flags, and the use of an internal port.

**Fix.** A port of the operator's bridge is refused if it has a root qdisc with a handle and no `qos`, or an ingress qdisc and no policer. A device that is in no bridge loses its qdiscs as it would by `add-port`.

**Test.** The case `traffic/adoption-deletes-ports-qdisc`. Also `TestAnAdoptionThatWouldLoseASettingIsRefusedBeforeAnyChange`.

**Cost.** Such a limit must be put in the database first.
