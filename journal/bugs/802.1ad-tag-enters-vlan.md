# 802.1ad-tag-enters-vlan

**Open on the kernel's datapath, and with `vlan-limit=2`. Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** A host in a trunk's native VLAN sent frames with a tag of 802.1ad, which a switch of 802.1Q passes as untagged. 20 of 20 entered the service of the VLAN with that number.

**Cause.** Open vSwitch reads both types of tag into one field, and no match shows the type.

**Fix.** On a port that has both untagged traffic and VLANs, a tagged frame gets a spare tag and is read anew. Its own tag's type is then the frame's, and only `0x8100` goes on. A port with VLANs alone is left as it was, so a trunk of 802.1ad keeps working. So a host in a native VLAN that has no rule at the switch can still enter.

**What failed.** The same flows on Linux 6.1 passed 15 such frames in one trial. The kernel reads both tags, and the cache entry that Open vSwitch gives it leaves out the second one's type. So whichever type comes first decides for both, and the native VLAN could even have a tenant's frames dropped. The check is off there.
With `vlan-limit=2` the bridge reads the spare tag and the frame's own, and a second spare would push that one out. Refusing the untagged service would stop a working set-up, and not the host's frames.

**Test.** `TestNothingGoesByBytesThatACustomerChooses` in lab/ovs/trial, on both datapaths, where its last trial is expected to fail on the kernel's; the case `leaks/802.1ad-tag-enters-vlan`.

**Cost.** One more pass through the datapath for such a port's tagged frames.
