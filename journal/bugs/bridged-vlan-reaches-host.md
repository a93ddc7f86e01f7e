# A bridged VLAN device leads a tenant into the switch's Linux

**Found by** a model, as a tester who wrote none of the code, on Linux 6.1 under emulation.

**How it showed.** On the kernel's datapath, a trunk had a VLAN device, which was a member of a Linux bridge with an address and another machine. That is the usual way to give virtual machines a VLAN. `port adopt` took the trunk.
With the agent running, a tenant in that VLAN got an answer from the switch's TCP, and 20 of its 20 packets came to the other machine. With the address on the VLAN device and no bridge, it got neither.

**Cause.** A VLAN device takes its frames before the datapath does. `Switch.vet` in `agent/internal/layout/vet.go` asks only whether the port's own device has a master.
In `agent/internal/shield`, the table `inet` sees the bridge's name and not the VLAN device's. The table `bridge` has only the devices that are tapped in user space, and only the way out.
By reading, in user space such a bridge still floods out of the port, as in [linux-bridge-floods-adopted-port](linux-bridge-floods-adopted-port.md).

**Fix.** The adoption is refused while a device on the port is in a Linux bridge. And the table `netdev cairn` drops every frame of a device that is built on an adopted one, unless it leads to Open vSwitch, so a bridge or a bond that comes later gets nothing.
The table `bridge cairn` drops what a bridge would send by it. Both hold on either datapath.

**Test.** `lab/cases/kernel/bridged-vlan-reaches-host`, and `TestABridgeOfLinuxGetsNothingOfAPortsVLANDevice` in agent/internal/layout, on the kernel's datapath.

**Cost.** Virtual machines that were bridged to a VLAN of an adopted port lose it at the upgrade. Share that VLAN with your bridge instead.
