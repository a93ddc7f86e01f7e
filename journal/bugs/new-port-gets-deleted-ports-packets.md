# new-port-gets-deleted-ports-packets

**Found by** a model tester of the clients and connectors.

**How it showed.** While the tenant red sent 2,000 packets a second, `ovs-vsctl del-port br0 host -- add-port br0 blue` took out its last port and added another customer's. The agent was running, and the new port got a new OpenFlow number. Each time 30 to 97 of red's packets were delivered to the other customer.
It showed in 9 of 9 swaps, in three runs. With two commands instead of one, none came in 6 of 6 swaps, in two controls. With `ofport_request` for the old number it showed in 4 of 4 runs.

**Promise.** A port that takes a deleted port's number inherits nothing while the agent runs (P96), and a packet leaves by its own service's port or not at all (P129). The manual admits a leak only while the agent is stopped, and only with `ofport_request`.

**Class.** packet. It takes only plain use. The leak lasted 15 to 50 ms on busy cores.

**Cause.** Open vSwitch gives the new port the *datapath* number that the old one has just freed: `dpif/show` had 2/3 before, and 3/3 after. Likely the cached flows of the last rule go on delivering to that number until the cache is revalidated or flushed.
`session.orphans` in `agent/ovs/install.go` acts only after the bridge has told of the deletion, so it always comes too late for a port that is added in the same transaction. The same holds for a reused OpenFlow number.
Only the userspace datapath of Open vSwitch 3.1.0 was tried. No way is known for an agent to close this gap.

**What was tried.** The same swap was made on a bare bridge with one flow, `in_port=host,actions=output:red`, and no program of Cairn's. The new port got 32 packets in each of three swaps. So the leak is in Open vSwitch, below every flow.
A cached action names only the datapath's number, and no field of a packet depends on the port that it leaves by. So no rule or group can check it, and the agent hears of the swap only when it is over. Delete a port and add the next in two commands.
With the cache off, by `other_config:flow-limit=0`, the case leaked nothing in its three swaps, in one run. That confirms the cause. The agent does not set it: every packet of every bridge of the daemon would take the slow path.

**With Cairn's own bridge.** The OpenFlow half is gone: an adopted port's number is given once, and Open vSwitch never picks it. The datapath's half stays, in both directions ([stranger-takes-tenants-port](stranger-takes-tenants-port.md)).
A model made ten swaps of each kind at each end, under 2,000 packets a second, on 3.1.0 in user space. In all but the last row the newcomer got the old port's datapath number.

| The swap | Packets that the newcomer got | Packets that it sent into the service |
|---|--:|--:|
| One `ovs-vsctl` command | 28 to 71, in each | 1 to 8, in 9 of 10 |
| Two `ovs-vsctl` commands | 0 | 0 |
| `cairn-agent port release`, then `port adopt` | 0 | 0 |
| One command, while a lower datapath number is free (one swap at each end) | 0 | 0 |

Two commands are safe only by the time between them. The agent's commands shut the port and empty the cache before its number is free, so they depend on no timing.

**Why the rest stays.** The daemon deletes, adds and forwards on one thread, and tells of the change afterwards. These were weighed:

| Option | Why not |
|---|---|
| Keep a lower number free | It works once, as the last row shows. The next port of any bridge takes that number, and in the nine later swaps the leak was back. A restart numbers all ports anew. The agent would have to make filler devices, and take tenants' ports out and in again, for ever. |
| Ask for a high datapath number | The database has no column for it. From memory, and not tried: the daemon deletes a port that `dpctl/add-if` has added and no bridge has. |
| Forbid the transaction | Only a bridge holds a strong reference to a port, so no row of Cairn's can veto its deletion. |
| Empty the cache when the port goes | The agent hears of it no sooner than the daemon's own revalidators do. |
| Tell the two ports apart with nftables | In user space the daemon's socket gets a frame before any hook does, and sends with no mark. |

**Open,** for one `ovs-vsctl` command that deletes an adopted port and adds any other.

**Test.** The case `ovs/new-port-gets-deleted-ports-packets`, which is expected to fail.
