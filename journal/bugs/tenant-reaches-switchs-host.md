# A customer reached the switch's own Linux

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** On an adopted port with no service, the switch answered ARP for its management address, took the customer's default route, and served it over TCP.

**Cause.** In user space Open vSwitch only taps a device, and Linux still gets each frame. Our tests brought ports up with no address, and never asked Linux.

**Fix.** Tables of nftables, which `port adopt`, the agent and a unit at the boot keep: [the shield](../shielding-the-host.md).

**Test.** `lab/cases/leaks/tenant-reaches-switchs-host`, and `TestTheSwitchsLinuxIsKeptOffAdoptedPorts`, which runs on both datapaths.

**Cost.** The agent's unit has `CAP_NET_ADMIN`. An address on an adopted device no longer works.
