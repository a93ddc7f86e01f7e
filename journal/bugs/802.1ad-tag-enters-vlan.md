# 802.1ad-tag-enters-vlan

**Open in user space with `vlan-limit=2`, and on the kernel's datapath at a tunnel, an internal port or the hand-over. Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** A host in a trunk's native VLAN sent frames with a tag of 802.1ad, which a switch of 802.1Q passes as untagged. 20 of 20 entered the service of the VLAN with that number.

**Cause.** Open vSwitch reads both types of tag into one field, and no match shows the type.

**Fix.** On a port that has both untagged traffic and VLANs, a tagged frame gets a spare tag and is read anew. Its own tag's type is then the frame's, and only `0x8100` goes on. A port with VLANs alone is left as it was, so a trunk of 802.1ad keeps working. So a host in a native VLAN that has no rule at the switch can still enter.

**What failed.** The same flows on Linux 6.1 passed 15 such frames in one trial. The kernel reads both tags, and the cache entry that Open vSwitch gives it leaves out the second one's type. So whichever type comes first decides for both.

**Fix on the kernel's datapath.** There nftables sees a frame before Open vSwitch does, and can read the tag's type. The table `netdev cairn` sets a bit in the mark of such a frame, at every tenant's device. The flows of a mixed port take only frames without it, and the others clear it.
Dropping in nftables would have needed the tables to follow the rules, in the right order, and the agent is not their only writer. A bit for the *sound* frames would fail shut, but stop sound services whenever the tables are missing, which is reported as a leak already (`host_open`).

**What stays, and why.** A tunnel, an internal port and a patch have no such hook. In user space Open vSwitch gets its copy before nftables does.
With `vlan-limit=2` no flow can do it either. The type shows only once the tag lies beyond those that are read, and the bridge gives the datapath just the difference between two lists of at most two tags. So a second spare tag replaces the frame's own.
No refusal helps. Refusing the untagged service does not stop its host's frames. Refusing the VLANs lets one tenant stop the others by adding a service, and stops a sound trunk of 802.1ad, which looks just the same.

**Test.** The case `leaks/802.1ad-tag-enters-vlan`. On both datapaths, `TestNothingGoesByBytesThatACustomerChooses` in lab/ovs/trial and `TestTheTablesAreMarkingTagsOf8021adJustForTheKernelsDatapath` in agent/internal/layout.
`TestATagOf8021adEntersNoVLANOnABridgeThatReadsTwo` in agent/internal/bridge is expected to fail.

**Cost.** In user space, one more pass for such a port's tagged frames. On the kernel's datapath, two rules of nftables for each frame from a tenant. A mixed port there no longer carries a trunk of 802.1ad.
