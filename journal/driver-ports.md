# Which ports are Cairn's, and how one leaves

## The problem

A flow names a port by number, and the datapath's cache by another number that the next port inherits. In the old driver a port that took
a deleted one's place got 124 of its packets in three swaps. A switch's administrator must also be able to hand over a port with no change of the plan.

## Where adoption is recorded

| Option | Verdict |
|---|---|
| In the plan | Each new customer would need two operators. |
| In a file of the agent's | The command and the agent would need a protocol between them, and no transaction would cover both the file and the port. |
| On the interface's row alone | The first design. It fails open: delete both ports of an appliance by hand, and nothing says that there ever was one, so the waypoint goes on with its filter alone. |
| **In the database's root row, with the number on the interface's row too** | Built. The record outlasts any bridge, and the row is the identity. |

A port counts while its row bears the record's number and has that OpenFlow number, and while the bridge shows the same name there.
Numbers rise from 32,784 and are not given again, so a switch has 32,496 for its whole life. A filter that is lost keeps its number and is marked shut, because the compiler takes no number for no filter.
With the appliance's absence ignored on purpose, the trial "an appliance that is lost is not skipped" fails.

Every change is one transaction that first waits for `next_cfg` and the record to be as they were read. Six adoptions at once get six numbers.

## Release

The study has the agent delete the flows, purge, and delete the port. But the agent may be dead, and a flow that outputs through a register cannot be found by its port.
So `Release` marks the port, at which a running agent deletes its flows. It then shuts the port both ways by OpenFlow, empties the cache, and deletes the row. It waits for no agent.

In the test a newcomer joins in the instant that the row goes, under traffic, with the agent dead in two swaps of three.

| Way | Swaps that gave the newcomer a packet |
|---|---|
| `ovs-vsctl del-port -- add-port` | 3 of 3 |
| `Release` without shutting or purging | 7 of 9 |
| `Release` | 0 of 9 |

**A wrong guess:** the first test added the newcomer after `Release` had returned, and passed with the shutting and the purge taken out.

**What stays:** a swap by hand. A stranger that asks for a deleted port's number matches its flows until the agent has read the database, and for as long as the agent is dead.
A device that is deleted and made again under the same name keeps its row, and so is the same port, as after a reboot.

## The database's client

libovsdb 0.9.1 is well kept, and has a monitor and waits. Its go.mod requires ten modules, among them an RPC layer, a validator and a logger. It was not tried.
The agent already had a client for transactions, and a monitor and `wait` added about 90 lines. The monitor only says that something has changed, and the agent then selects.
So there is no second copy to be older than the agent's own last write. Each change costs a read of all ports, which has not been measured with thousands.
