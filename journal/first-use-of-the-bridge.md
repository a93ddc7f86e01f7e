# First use of Cairn's own bridge

A model that wrote none of Cairn played a network engineer. It worked from the README, the changelog and the manual, and read the code only afterwards.
It had four controllers and the manual's four switches, each in its own network and mount namespaces, with Open vSwitch in user space. It tried neither systemd nor the package, nor a mirror.

## A new network

These worked as printed: founding, adopting, ping, 5 MB by TCP, packets of 1,500 bytes and fragments, a filter on ports, the ingress filter, tenants in VLANs, shared VLANs, twins, the hand-over, an application, the exports, and removing Cairn.
A cut with a backup lost 1 of 300 pings that were 10 ms apart. `audit` found a bypass through a twin. A circuit of 1,500 bytes was named by `links` and in both agents' logs.
Over a dozen malformed commands for ports were each refused.

| Find | Outcome |
|---|---|
| The stateful filter's example let the east call the west. The example network has a policy in one direction, so no packet from the east met the filter. | Sent to the page's owner |
| The appliance's example drops the replies, once there are policies both ways. | The same |
| The hand-over's example used a port that the same page had just adopted, and failed. | Page fixed |
| `service put --wait` said "in force" of a service whose last port was not adopted. That is [meant](census-index.md#in-force), and the page did not say so. | Page fixed |
| A service in a shared VLAN is only said to lack its rule. The agent logs the cause. | The page says where to look. A reason of its own needs a condition that names a VLAN. |
| A link whose port has the role `tenant` is just "down". | The page says to check the role. |
| A veth that is made again under its old name left its link down, with no fault in `port list`, and adopting it again did not help. Releasing and adopting it did. | The page says so. |
| A deleted `to-cairn` comes back under another number. The operator's flows then miss it, and `service status` still says that its services carry. | The page says so. A fix would record its number. |
| `port adopt` was still waiting in silence after 20 s while `ovs-vswitchd` was stopped, as `ovs-vsctl` does. | Left |

## An upgrade

The old network had a firewall's filter, an ingress filter, services with and without ports, an application, and the operator's own flows on the links, with a default route round the firewall.
Four pings ran every 20 ms. Three streams of UDP, which the firewall drops, ran about every 3 ms and were watched for at their hosts. A gap is over 0.2 s with no reply.

| Step | Services | The operator's traffic |
|---|---|---|
| Dry runs, four restarts, a new agent that starts too soon, finalizing | no gap | no gap |
| Moving the four switches, with pauses to look | one gap of 13.2 s, from the first move until the filters were written | 1.3, 1.8 and 0.2 s, each about as long as that switch had no agent |

No UDP packet went round the firewall. The dry runs named every service that needed help, and those returned within half a second of their flows. A second upgrade, with an appliance, worked too.

| Find | Outcome |
|---|---|
| [The move let by what table 250 had dropped](bugs/move-unfilters-own-traffic.md) of the operator's own traffic. | Fixed |
| [`port adopt` worked before the move.](bugs/adopt-before-move.md) | Fixed |
| The manual's flow for delivery had a `resubmit`, and `audit` could not follow 65 of 162 packets. With `goto_table` 7 were left. | Page fixed |
| A moved switch blames the MTU for each link to an unmoved one. | The page says so. |

### Honest controllers are called liars

Against four old controllers, the new `cairnctl` said that all four had lied, for `switch`, `link`, `flows` and also `trace`. It asks for ducts, which their proofs lack. With one new controller the first of those worked.
With one old controller left, `service status` warned that it had lied. Once three were new, the old `cairnctl` said "carrying 0, down 0" of six services that carried. `status` and `upgrade status` were right throughout.

The manual's order keeps the new program off the desk until the controllers are new. But it installs that program on the switches in step 1, and on each controller before its restart.
To read that every controller has lied is alarming in the midst of an upgrade. A second check of the proof without ducts would cure four commands and not the fifth, and would be code only for old programs. So this is left to the manual.
