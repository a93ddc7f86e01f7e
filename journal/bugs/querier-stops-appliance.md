# querier-stops-appliance

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** A firewall had the manual's appliance, a Linux bridge with nftables. The tenant blue had a service for 0.0.0.0/0, and sent one IGMP general query, as any multicast router does. In two probes, about 12 and 25 s later, 0 of 20 unicast packets of the tenant red arrived. Both services counted as carrying.
It showed in 2 of 2 runs. Red's packets arrived in 1 control with no query, and in 1 run with the query and `mcast_snooping 0` (`SNOOPING=0`).

**Promise.** "A Linux bridge with nftables will do", and a packet that the filter passes goes on (`docs/using/filters.md`).

**Class.** drop of other tenants' traffic, by plain use.

**Cause.** A label's address is a multicast one, so the appliance takes every packet for multicast. A Linux bridge snoops by default, before nftables sees the frame. Once it has heard a querier, it stops flooding IP multicast that has no listener. The manual's `ip link add` needs `mcast_snooping 0`, and the manual should say that no appliance may snoop. The case copies that command, so it must follow such a fix.

**Fix.** The manual's command now turns snooping off, and the case follows it. The programs did not change, so an appliance that snoops still drops services.
I weighed dropping link-local multicast at the first switch. That would also end OSPF and VRRP across a service for 0.0.0.0/0, which work today.

**Opened again.** A review found that this closed the case by turning its trigger off. The trigger is back, and the bug is a known issue. It showed in 1 of 1 runs at 42bdc56f, and the control passed.
The cause is that labels ride in a multicast address, which the [new pipeline](../pipeline-contract.md) does not do, so the old one is not patched.

**Closed.** An appliance now gets each packet at a unicast address, in its tenant's VLAN. The case's appliance snoops, as a Linux bridge does by default.

**Test.** The case `ovs/querier-stops-appliance`.
