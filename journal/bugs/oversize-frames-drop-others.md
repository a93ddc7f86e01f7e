# oversize-frames-drop-others

**Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** One customer sent frames of 2,000 bytes, and another on the same trunk lost 96% of its small ones.

**Cause.** In user space Open vSwitch sends a batch with one call, and gives up the rest at the first frame that the device refuses.

**Fix.** Each output to a link, a shared tenant's port or an appliance first asks `check_pkt_larger`, with that port's MTU, and for a link the far port's if it is less. One check at the ingress would have missed a backup's header, a narrower link further on, and the last port. The check does not count an IP packet's padding, so padding that does not fit is cut off. **Left:** a veth also refuses a frame that is too large for its peer, whose MTU the switch cannot see unless it is a link's. Give both ends one MTU.

**Test.** The trial "oversize frames" of `TestFeatures` in lab/ovs/trial, and the case `leaks/oversize-frames-drop-others`.

**Cost.** One check for each packet and hop in user space, which was not timed, and a flow or two for each port. The kernel's datapath drops each frame by itself, and has no check.
