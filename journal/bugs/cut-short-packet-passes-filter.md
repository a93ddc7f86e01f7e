# cut-short-packet-passes-filter

**Found by** a tester (a model), who sent malformed packets through real bridges, before any release.

**How it showed.** A host sent tagged frames of 60 bytes, whose IPv4 packets said that they had four bytes more. All five passed a filter that drops their UDP port, and all five for a narrower prefix left by the default route.
Once the tag is off, a network card pads such a frame to 60 bytes again, which makes the packet whole. With that padding the receiver's socket got them.

**Cause.** The userspace datapath reads no field of a packet that is shorter than its header says. So its addresses, protocol and ports all show as 0, and any prefix that begins at 0.0.0.0 takes it. Only IPv6 packets had to show a protocol, and only to a filter.

**Fix.** No IP packet enters a service unless it shows a protocol, and a filter demands that of both versions. It costs 8 flows at a switch, and an ingress's cache now tells protocols apart.
Leaving the address 0 out of each default route would have cost 32 or 128 flows for each.

**Test.** `lab/cases/ovs/cut-short-packet-passes-filter`.
