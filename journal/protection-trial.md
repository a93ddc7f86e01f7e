# Local protection, tried with real packets

Seven controllers, and four to six userspace bridges of Open vSwitch 3.1.0, each with its own agent process. They shared one to three cores. Each row is one run unless it says otherwise.

## What held

| Trial | Result |
|---|---|
| No quorum; each link of a firewalled path cut. The bypasses crossed the firewall's switch or left by the in-port. | All packets arrived, of 1,500 bytes too. None did while the filter dropped. |
| The same with five sets of two or three cuts, mutual bypasses among them | Packets arrived just where each needed bypass was whole. None passed a dropping filter, and the links' counters showed no loop. |
| Hosts and an appliance send one to four labels, with up to two VLAN tags | None arrived. With the true token at the link's own port, some did. |
| All agents dead; a cable moved to a machine that answers BFD and knows the other direction's token | None of its frames arrived. Neither a host's frames nor the view had a token. |
| A new policy, with two of a path's four agents paused | A live switch stopped the path. |
| The same with all four paused | Packets went on. `plan apply`, `service status`, `trace` and `audit` each said so. |
| A switch revoked, with its agent and both neighbours' paused | The path was stopped. |
| Agents stopped, killed or paused; two controllers restarted; groups deleted; a link's return | No loss. The groups came back. |
| The first or last agent dead, and then its link cut | 35 ms lost, or 30 ms if one way. `trace` showed the bypass. |
| `ovs-vswitchd` killed and restarted on the path | 620 ms lost. A bypass protects no switch. |
| An upgrade from 4f6cd8d | The service stopped from its first agent's upgrade to its last's, as the changelog says. A later cut lost nothing. |
| `cairn-lab ovs failover --cuts 5`, after the fix below | At most 6.1 ms lost in 10 cuts, 34 to 50 ms in 10 silent ones, and nothing at the 20 returns. |

On two cores beside two to four busy loops, the drill with two liars and the tests of lab/ovs and agent/ovs passed once each. The three tests of lab/ovs that use BFD passed ten times on one core.
With the fence made to admit everything, both `TestHostCannotBringItsOwnLabel` and `TestRevokedNeighbourIsFenced` fail.

## What did not

- [false-alarm-blinds-failover](bugs/false-alarm-blinds-failover.md), whose fix left [killed-during-alarm](bugs/killed-during-alarm.md), and [circuit-of-1504-unusable](bugs/circuit-of-1504-unusable.md).
- With a paused agent on a path, `service status` says that a link has no bypass, while `audit` counts every protected port as ready: [status-overlooks-bypass](bugs/status-overlooks-bypass.md).
- With six clusters on three cores the drill got an eighth of a core, and its traffic never started. A repair behind 200,000 flows then took 4.3 s, against 0.2 and 0.6 s beside one other cluster.
  A ring with one cut lost 8% of its packets there, to false alarms.

## Not tried

The kernel datapath, later releases, a circuit switched with no loss of carrier, and a returning link whose agent is dead and has BFD off.

A second reader (a model) compared `TestWhileBFDIsDownTrafficTakesTheWayThatEchoes` with the test that it replaced. The old one wanted the bypass whenever both sessions were down. The new one wants that when only the bypass echoes,
and adds the other cases. It no longer holds a bridge with no agent to the bypass there, and that bridge now keeps to its own link.
