# The collector and the spare threads

## The problem

On 4-core machines with two controllers down, commits stalled for 300 to 600 ms about every 11 s, with no burst near. Snapshots come as often and take 0.2 to 0.9 s,
so I blamed them. Setting their times beside the stalls showed that they did not match. The collections did.

A controller runs five more goroutines at once than it has cores, so that threads asleep in system calls leave no core idle ([highest-rate.md](highest-rate.md)). Go's collector
takes a quarter of the threads for itself, and every other one that is idle. It takes those to be free cores. With nine threads on four cores they are not: the kernel shares
the cores evenly, so the event loop gets four ninths of one, and waits its turn after each sleep.

## Options

One run of 110 s on seven separate machines, with c2 and c5 down and no bursts, took the settings in turn. Each figure is the median wait in the worst 100 ms
of one collection. Outside collections it was about 68 ms.

| Threads during a collection | Worst 100 ms of each, ms |
|---|---|
| 9, as before | 96, 86, 68, 72, 85, 107, 238, 107, 238, 227, 296, 152 |
| 5 | 74–140 |
| **4, the cores** | 67–110 |
| 3 | 69–122, and collections last longer |

With nine threads a collection took 737 ms of CPU in its own workers and 927 in idle ones. With four it took 366 and 130. Those are threads' times, and include their waits for a core.

So a controller gives up its spare threads for each collection that it starts itself. Changing their number stops the world twice more for each collection.
Having no spare threads at all was not tried again, as it costs rate. Go has no setting that turns the idle workers off.

## What is left

At a steady high rate the controller now [starts them too](highest-rate.md#getting-the-rate-back). One that the runtime starts, as in a burst, still has all nine threads. In a storm at ten times the network, at 03b1cf4, that was every one that I looked at: the runtime begins at about
78% of the room, just before the controller would at 80%. With two cores a controller, most were the runtime's too.

Each alarm that sleeps in the kernel holds one of the threads. In a probe with four threads, two such alarms gave stalls of about 20 ms during a collection, three gave 60 to 69, and four or five starved it. A controller has two, and
the lab's delay adds a third. Add no more.
