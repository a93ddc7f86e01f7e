# How a bridge takes a bypass

**The problem.** A cut lost traffic for up to 3 s, and for good with no quorum. The controllers now lay a bypass for each link. The bridge has to take it by itself, in 50 ms with 5,000 active services, or 100 ms if the cut is silent.

## Where the group goes

The usual form, in which each service's rule outputs to a group, was not built. Open vSwitch deletes the flows that name a deleted group. One `del-groups` would remove the first rules, and their packets would fall to the operator's flows, round the firewall.
An upgrade would also rewrite every rule.

A rule already looks its port up in table 253, for the token. A protection is one more flow there, which calls the port's group and then exits. So rules are unchanged, and the flow monitor reports protections.
Its note holds all that the group is made from, so groups are never listed or parsed. The agent writes them all when it starts, and when `OFPT_REQUESTFORWARD` says that another has touched one.

## BFD

BFD only chooses a bucket. It shuts no gate and takes no link down. A last bucket ignores it, because a bridge that stalls loses all its sessions together, and a group with no live bucket drops.
That made a short time affordable: four packets of 10 ms. A session runs only while its gate is open, so a neighbour with no agent does not return to a shut gate. Without BFD a flag in the link frames says the same.

## Figures

From `cairn-lab ovs failover`: Open vSwitch 3.1.0 in user space with one revalidator, 5,000 services, 20,000 packets a second, no quorum. Each is the time from the first lost packet to the last, in ms.
A fresh cache was emptied 250 ms before the cut. No return lost a packet, in any row.

| Design | Cores | Cuts a cell | Carrier | Carrier, fresh | Silent | Silent, fresh |
|---|---|---|---|---|---|---|
| A plain group, no agents | 3 | 2 | 47, 62 | 479, 483 | 114, 114 | 484, 584 |
| Read class and TTL first, no agents | 3 | 2 | 56, 93 | 46, 81 | 85, 90 | 77, 81 |
| Push and pop first, with agents; BFD of 5 packets | 3 | 2 | 2, 3 | 3, 6 | 90, 103 | 406, 411 |
| Read class and TTL first, with agents | 11 | 5 | 2 to 3 | 1 to 2 | 76 to 106 | 77 to 111 |
| **And a sweep when BFD fails** | 11 | 5 | under 1 | under 1 | 35 to 44 | 41 to 48, and once 446 |
| The same again | 11 | 5 | up to 3 | up to 1 | 36 to 43 | 35 to 48, and once 398 |
| **And believe the later of two alarms** | 3 | 5 | up to 3 | up to 3 | 34 to 54 | 37 to 45, and once 389 |

**The 500 ms.** A push reads the whole label under it. So at a failover each cached flow needs a narrower match, and is deleted in place of being changed. By the source, the pass over the cache can skip entries while it shrinks, and
what it skips is picked up only if an earlier pass has seen it. The rest wait 500 ms for the next. Reading the label's class and TTL on the ordinary way too leaves the matches alone.

**A wrong guess.** I first did that with a push and a pop. But a pop asks to match a second label, which no such entry can have, so every pass deleted them all.

**The sweep.** The agent already empties the cache of this release after each change, for [another defect](bugs/broom-misses-both-marks.md). Packets queue during a sweep, 15 to 46 ms on 11 cores, where the bridge's own pass of 40 to 90 ms loses them.
A failure of BFD now asks for one too, unless sweeps take so long that they would raise the next alarm.

## What is missed

- With no sweep, lost carrier takes more than 50 ms on three cores. That is so with no agent, and probably on later releases and the kernel datapath, which were not tried.
- A session takes a second or two to return after a false alarm. The logs of the 446 and the 398 ms have one on the bypass's port, so the last bucket kept to the dead link. Believing the later of two alarms did not cure that, since a session that is down gives no second one.
  [Echoes now stand in](bugs/false-alarm-blinds-failover.md) for such a session.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Failover

Each protected port has a fast-failover group, so the bridge takes the link's bypass by itself, with no controller. It does so when the port loses its carrier or BFD, or either end's gate shuts.
Traffic returns once the far gate is open and the link answers.

| Loss with 5,000 services on the link, and no quorum | With the agent's [sweep](../docs/reference/bridges.md#the-flow-cache), on 3 cores | With no agent, on 3 cores |
|---|---|---|
| The carrier goes | up to 7 ms | 46 to 93 ms |
| One direction fails silently | 34 to 51 ms | 77 to 90 ms |
| The link returns | none | none |

`cairn-lab ovs failover --out DIR [--no-agents]` measures these, here on an AMD EPYC virtual machine. A sweep delays packets by 15 to 100 ms. Expect the last column of a release that is not swept; it grows with the flows in the cache.

The agent runs BFD on a port while its gate is open, and marks its settings with `bfd:cairn`. It leaves a port alone if you have set BFD there; do that at both ends. Your own groups that watch the port follow the session too.
A false alarm takes no link down. The session needs a second or two to return, and meanwhile the agent watches the link by [echoes](../docs/design/forwarding.md#gates) at the same pace. So traffic takes the bypass only while the far bridge stalls.
If both ports fail these checks, as when the bridge itself stalls, traffic stays on the link.

With no agent, or with your own BFD, traffic stays on the bypass until the session is back, and is lost if that is broken. An agent that is killed during a false alarm leaves that port with no failover until it is back.
