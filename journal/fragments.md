# The userspace datapath does not reassemble

**The problem.** Open vSwitch's userspace `ct` holds fragments until their datagram is whole. It then adds them to whichever batch of packets passes any `ct` next, and they get that batch's actions. Five cases had this one cause. The first two were mended by [checks in table 251](guards.md). A tester then found three ways that never come there, or that pass the checks: a delivery with `ct`, another host of the same service, and a forged source address. Each leaked 90 of 410 fragments.

| Option | Verdict |
|---|---|
| More checks of the same kind | No. The later packet's actions may be the operator's `output`, or another bridge's. Cairn has no flow on that way. |
| Drop all fragments before a filter | Not built. It would also stop them where no filter uses `ct`. |
| Leave reassembly on where every `ct` has a `table` | Not built. That is guessing at filters again, and other bridges of the daemon cannot be seen. |
| Turn reassembly off, by `dpctl/ipf-set-disabled` | Built. Each fragment keeps its own actions. 0 of 410 leaked in each of the three cases. |

**Cost.** On the userspace datapath `ct` now calls every fragment invalid, and does not translate its addresses. A filter that passes only established connections drops them, on every bridge of that daemon. The agent needs the daemon's control socket there, at any release. The kernel's datapath reassembles without this defect, and is left alone.

**What stays.** The daemon forgets the setting when it restarts. If its flows are put back while no agent runs, only the checks in table 251 stand, so they were kept, and the three ways are open until the agent is back.
