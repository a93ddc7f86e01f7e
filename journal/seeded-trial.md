# The seeded trial of isolation

## The problem

The pipeline's own trial loses flows with no agent, and the driver's has four switches and one fault at a time. Neither meets a deriver, an agent and an administrator at once.
The old trial did, but took six minutes for a seed, excused three open bugs, and failed nothing in CI. `lab/ovs/storm` replaces it. [The lab's manual](../lab/docs/forwarding-drills.md#the-seeded-trial) says what it does.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| What a round is | Up to five faults, mended in any order, until every service delivers again. So each round also shows that packets flow. | Faults without end, as before. A network that is half dead leaks nothing, and shows nothing. |
| Agents | `cairn-agent` as a process, so that it can be killed and paused | In the test's process, where it can only stop in order |
| Faults that an agent undoes at once | It is paused first, two times in three | Left running, it puts a flow back within milliseconds |
| When former terms lapse | Once a linearizable `service status` says that all carry. That also tests the claim. | A fixed time. With both ends' agents paused no time is right. |
| Filters | Only permits | A drop above a pass. Deleting the drop opens it, which no pipeline can prevent. That is now a planted leak. |
| Loops | A second arrival at a switch on one leg, or on one backup, read from the header | A count of hops, which misses a single circle |

Constraints change only where the former path must then be unlawful, since a lawful one keeps its backups for 3 s. So the trial says nothing of those 3 s. It has no lines, no parallel links and no path with a second header.

## What it found

| Leak | When | Now |
|---|---|---|
| [A second tag survives a service within one switch](bugs/second-tag-survives-local-service.md) | The second seed, before its first fault | Fixed |
| [Recabling an appliance opens the firewall](bugs/recabled-appliance-opens-firewall.md) | Seeds 8 and 12 | Fixed |

Porting the older tests found two more regressions. `cairn_wrong_gates` no longer counted a dead agent's gate, and [a revoked switch reached past one](bugs/revoked-switch-reaches-past-dead-agent.md). Both are fixed.

## Figures

These are from five cores of an AMD EPYC machine whose 32 were overloaded throughout, with the bridges in user space. Every seed was fresh, had 25 rounds, and ran once. Two of seven controllers lied under half of them.

| | Open vSwitch 3.1.0 | 3.1.0 | 3.5.0 |
|---|--:|--:|--:|
| Frames a second, and fragments | 2,000, single | 4,000, whole datagrams | 4,000, whole datagrams |
| Seeds | 8001 to 8042 | 9001 to 9009 | 9501, 9502 |
| Rounds | 1,050 | 225 | 50 |
| Faults | 2,963 | 612 | 150 |
| Frames sent | 3,009,470 | 1,831,899 | 502,160 |
| Of those, for a filter to drop or for no service | 1,225,987 | 708,731 | 206,280 |
| Delivered | 1,114,195 | 682,527 | 169,694 |
| Hops on backups | 436,258 | 240,377 | 81,520 |
| False rules pushed | 41,534 | 9,098 | 3,085 |
| Slowest recovery after the last mending | 1.4 s | 1.5 s | 1.4 s |
| **Leaks** | **0** | **0** | **0** |

The first ran the product of just after the two fixes, and the others that of 6b7b3fea. Their next seeds were stopped unfinished, to free the cores. The heavier workload has not had its 1,000 rounds.

A round took 2.1 s in the first run, with three runs at once. The nine planted leaks were all found: eight within a round, and the firewall that opens once its drop is lost after 15 rounds in one run and 29 in another.

**The first run was lighter than the old trial,** as a second reader (a model) pointed out: half the rate, and only single fragments. The later ones have the old workload.

**No swap by hand sent a packet astray,** so the count that is kept apart is 0, and the code that excuses one has never been used. The bug is still there. These swaps take three calls of `ovs-vsctl`, and a small cache is revalidated between them.

**Wrong guesses.** The first version compared the diverse pair's whole history at every look, under the lock that the sender needs. It now does so once a round. The planted loop at first showed nothing: a protected port sends nothing to `in_port`.

## Other datapaths

On the kernel's datapath (Linux 6.1 under emulation) one seed ran eight rounds at a few frames a second, with no leak. In the ninth the controllers lost touch with each other, and the run failed.
Other work had just started on its cores, but I did not show that this was the cause. Seven tests of `lab/ovs` passed there, in 59 to 107 s each.
`TestWithNoControllerTrafficReturnsToALinkWithNoLoss` did not. Once its taps fell 170,000 frames behind, and once I stopped it after two minutes. So a link's return without loss is not shown on that datapath.

## A thousand fresh rounds

At 3de508a9, on the seeds 770100 + 10*i* (four seeds of 25 rounds in each of ten runs), the trial sent 8,131,908 frames, of which 3,106,647 were delivered. None leaked, and none went astray at 113 swaps by hand.
