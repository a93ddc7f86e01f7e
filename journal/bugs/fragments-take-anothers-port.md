# fragments-take-anothers-port

**Found by** the model that fixed its relative, while it looked for the same mistake elsewhere.

**How it showed.** Behind an ingress filter with `ct`, 90 of red's 410 fragments entered a service of blue's port, with either form of `ct`.

**Cause.** As in [fragments-take-anothers-label](fragments-take-anothers-label.md). The OpenFlow port is a part of the later packet's state too.

**Fix.** The upper half of `pkt_mark` names the port while table 250 has the packet, and is compared on return. That costs one recirculation, which was not timed.

**Test.** `TestAPacketComesBackFromAFilterInItsOwnServiceOrNotAtAll` in lab/ovs, and the case `ovs/fragments-take-anothers-port`.
