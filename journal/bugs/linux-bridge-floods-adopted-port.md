# linux-bridge-floods-adopted-port

**Found by** a model, as a tester who wrote none of the code. 17bc9f12 has it too, and [the shield](../shielding-the-host.md) left it.

**How it showed.** A device was still a member of a Linux bridge when it was adopted for a customer. The customer got 20 of 20 packets that another machine sent in that bridge, and `audit` found no fault. A macvlan on an adopted device, in a container's namespace, sent 20 of 20 into a VLAN of its choice. Nothing came back by the Linux bridge.

**Cause.** The table `netdev cairn` has only ingress chains. The way out is closed in the families `inet` and `arp`, which bridged frames and another namespace's never meet. The adoption looks for a master or an upper device only at a port of the type `internal` or `tap`.

**Fix.** A member of a Linux bridge or bond is refused. For a port that is adopted already, or joins one later, the table `bridge cairn` drops what the bridge would send by it. The container's macvlan is not closed: an egress chain would drop Open vSwitch's frames too.

**Test.** The case `leaks/linux-bridge-floods-adopted-port`. Also `TestABridgeOfLinuxGetsNothingOfATappedPort`.

**Cost.** The kernel needs nftables' family `bridge`.
