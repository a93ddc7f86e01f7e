# No fragment slips past a rule on ports

## The problem

A filter that dropped a UDP port passed 10 of 10 fragmented datagrams. By default Open vSwitch shows every fragment with the port 0.

| Option | Verdict |
|---|---|
| Teach allow-lists in the manual | A note is no fix. |
| Drop all fragments before a filter | Safe, but it loses only the large packets. It is what happens until the agent has set both bridges. |
| Put datagrams together first | It changes a line's frames, and the datapath in user space [did it unsafely](fragments.md). |
| **Show the first fragment's ports, and hand over only fragments that show them** | Built. |

With the setting `nx-match`, a rule on ports judges the first fragment. Later ones cannot overwrite the ports, and are of no use without it. That leaves three ways round, which the stage Inspect closes:

- A first fragment that ends within TCP's header shows the port 0. Only a port that is not 0 is handed over.
- One of IPv6 may end within its extension headers. By the source it then shows no protocol, and in user space not even that it is a fragment. IPv6 has to show a protocol, and a first fragment one of a list.
- A restart forgets the setting. Cairn's own bridge then sees the port 0 too, and drops.

An appliance has to judge fragments on its own.

## A filter that hides the ports

Any program can [set the filter's bridge back](bugs/filter-stops-seeing-fragments-ports.md). By the source, the bridge then zeroes the ports for each look-up and restores them before the actions. Nothing of a look-up comes back over a patch port but the packet.

| Option | Verdict |
|---|---|
| Make the fragment look whole | No action can write `ip_frag`. |
| Let fragments pass only on a lease of the agent's | It leaks for the lease, and a dead agent stops all large datagrams. |
| Copy the filter's rules on ports into Cairn's bridge | A copy is stale while the agent is dead, and several tables or `ct` cannot be copied. |
| A flow in the filter that drops first fragments with the port 0 | Six flows and no change of the pipeline. But a controller that connects deletes it as it resets the bridge. |
| Flows there that mark first fragments whose port is not 0 | Right, but "not 0" takes 96 flows in the operator's table. |
| The same, only in filters that have a rule on ports | The first such rule may come while the agent is dead. |
| **Make the port odd on the way in, and have one flow a protocol match that, restore it and mark the packet** | Built: nine flows, and the stage Judged. |

The mark had no bit left, so a first fragment's entropy gives up two.

**The price.** A filter is no longer the operator's alone: `dump-flows` shows nine flows of Cairn's, and they have the top priority. A reload deletes them, so first fragments are lost until the agent has written them again, and for as long as it is dead.
Of ICMP only echoes pass in fragments.

**What stays,** by reading: a filter that uses `ct` with a table looks a fragment up again after the recirculation. If the setting changes while the cache still has the entry for the first part, the second may see the port 0 until the bridge has gone over its cache.

## The kernel's `ct`

It puts a datagram together, and the output splits it again. That works only for IP, so inside NSH the datagram was lost: 0 of 5 arrived, and 5 of 5 with no `ct`.
So on the kernel's datapath the filter's bridge hangs on a veth pair, and not on a patch port. The output to that splits the datagram, and the mark survives. The compiler did not have to change.
