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

**What stays:** a controller can set the filter's bridge back by itself, and fragments slip past until the agent notices. An appliance has to judge fragments on its own.

## The kernel's `ct`

It puts a datagram together, and the output splits it again. That works only for IP, so inside NSH the datagram was lost: 0 of 5 arrived, and 5 of 5 with no `ct`.
So on the kernel's datapath the filter's bridge hangs on a veth pair, and not on a patch port. The output to that splits the datagram, and the mark survives. The compiler did not have to change.
