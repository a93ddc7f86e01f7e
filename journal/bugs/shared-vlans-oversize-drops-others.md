# shared-vlans-oversize-drops-others

**Found by** a model, as a tester who wrote none of the code. 17bc9f12 has it too, and the fix of [oversize-frames-drop-others](oversize-frames-drop-others.md) left it.

**How it showed.** A host in a trunk's shared VLAN sent frames of 2,000 bytes, which the operator's bridge forwarded over a link's twin. A line on the same trunk lost 396 of 400 small frames. With frames of 1,600 bytes, which fit the link and not the last port, it lost 965 of 1,000.

**Cause.** A twin's frames leave by the same device as the services', and in the same batch. They are not measured first, on a link or on a shared port.

**Fix.** A twin's frames are measured against the link's or the port's MTU too. On a link a frame can still get past that by an IP packet's padding, or by up to four bytes under a tag of 802.1ad.

**Test.** The case `leaks/shared-vlans-oversize-drops-others`. The trial "oversize frames" of `TestFeatures` in lab/ovs/trial.

**Cost.** One check for each of those frames, in user space.
