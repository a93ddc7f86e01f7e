# A tenant is a port and a VLAN on a service's first and last rules

## The problem

A first rule matched only a prefix. So two customers could not use one prefix at one switch, and any port's packets entered any service. First rules also outrank all of the operator's flows
in table 0, so an access list there never saw a service's packets.

## The ends

As [label-layout](label-layout.md) foresaw, the label needed no new bits. The flows' schema needed none either: the view already had a port, and a VLAN as text. These five things were not foreseen.

| Question | Options | Choice |
|---|---|---|
| The label overwrites the destination address. What does the last rule write? | The operator's flow for each circuit, which defeats provisioning by API. Learning from traffic, which lets a customer make the bridge report flows. Always broadcast, which routers ignore. A field of the service. | The field, and broadcast without it. Only that was built. |
| A service from any port carries its sender's tag along. At an untagged last port, that tag would choose another tenant's VLAN. | Refuse such services; match only untagged frames at the last rule, which gives one label two keys on the bridge; clear the tags. | `load:0->vlan_tci`, which unlike `pop_vlan` needs no match on a tag. See below. |
| A last port may be cabled to another switch, whose first rule takes the packet again. | Lower the TTL, which only bounds the loop. Refuse planned links, which misses unplanned cables and customers' bridges. Mark the source address, and drop the mark at every fence. | The mark, at the price of one more flow on every bridge. A planned link also holds the service down, since a neighbour that only reports has no fence. |
| A removed service's path stays until its heir's is ready. If the port has passed to another customer, that is a leak. | Never keep it; keep it if the last end is the same. | The second. |
| The driver writes a drop for a rule whose port is missing. | For a last rule the controllers would then try all eight salts, and sweep none while the path is broken, so it would stay down after the port came. | Such a rule is left out. This was found by reading, before it ran. At first the controllers then sent it in every round, which an application could cause for its whole quota. So the driver reports the port as missing, and the service is parked. |

Clearing the tags once was not enough. With `vlan-limit=2` on Open vSwitch 3.1, a frame with two tags lost both, unless one with a single tag had come first. The cached flow for that one matched no second tag,
so the next frame kept its inner tag and came out in the VLAN of its sender's choice. The rule now clears the tags, has the frame parsed again, and clears them once more. That costs each packet one recirculation, as delivery by table 1 does.
It was not timed, nor tried on the kernel's datapath.

## The operator's filter first

| Option | Verdict |
|---|---|
| Heed the drops in table 0 | A default drop is usual there, and would stop every service at the upgrade. |
| Give the operator priorities above the first rules | Drops work there already. A list of what may pass cannot be written, and a restart loses it silently. |
| Table 1, with a third value of `reg13` | The flows that deliver to hosts need not match `reg13`, and would take those packets. |
| Table 249 | It has been the operator's, for other uses. |
| Each first rule looks in the table | Every installed rule would change its form. |
| Table 250, which was reserved, behind two flows that exist only while it has a filter | Chosen. No rule changes, and a bridge with no such filter pays nothing. |

The chosen one sees every IP packet that comes in, and not only those of services. It shares the code for a [lost filter](filter-step.md) with table 1, so a bridge that has lost it drops them all.
