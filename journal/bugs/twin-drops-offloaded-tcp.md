# A twin drops TCP's offloaded packets in user space

**Found by** a model, as a tester who wrote none of the code. 17bc9f12 does not have it: it came with the fix of [shared-vlans-oversize-drops-others](shared-vlans-oversize-drops-others.md).

**How it showed.** Open vSwitch ran in user space with `other_config:userspace-tso-enable=true`, and two of the operator's hosts spoke TCP over a link's twins.
Of 5 MB, 352 and 372 kB arrived in 15 s, and some 500 segments were sent again. Over a link that was not adopted, and over the twins under 17bc9f12, all arrived, with at most 2 sent again.

**Cause.** A twin's frames are now measured against the link's MTU, and `check_pkt_larger` takes a packet that is still to be cut at its whole size. `site.mtu` in `agent/internal/bridge` leaves the measure out only on the kernel's datapath.
By reading, a shared port's twin and the delivery of a service within one switch do the same.

With that setting a line carried no TCP at all, under either release. That was not traced, and the manual does not name the setting.

**Fix.** With that setting, only what goes on a link in Cairn's headers is measured. No match tells a packet that is still to be cut from one that is too large.

**Test.** The case `traffic/twin-drops-offloaded-tcp`, and `TestOffloadedPacketsAreNotMeasured` in agent/internal/bridge.

**Cost.** With that setting, a frame that is too large for a twin's link or for its last port can again cost others theirs, as in 17bc9f12.
