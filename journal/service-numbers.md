# A ring of numbers for applications' services

## The problem

A label has 27 bits for its service, and the plan gave out 1,048,575 numbers in a cluster's life. At 5,000 writes a second those last 210 s, and all 27 bits last 7.5 hours.
So numbers must be used again, and within the time that a switch may well be out of reach. Its old first rule would then send one tenant's packets into another's service.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Wait a fixed time | No time is long enough for a switch that is cut off. |
| Enter a part of the ring again once every switch has acknowledged | One dead switch stops all writes. |
| Have forwarding hold a service back while any switch shows a stray first rule with its number | A stolen switch key could then stop any service. |
| Count the flows of each number in the view | It adds a scattered record to every report of a rule. |
| A tombstone for each removed service, which names the key of its first rule | Chosen. A dead switch holds only its own numbers. |

The first design also watched the last switch. But a label's flow is keyed by a hash, so the view cannot find it by number. Nor need it: forwarding takes away a last rule with another exit, and never turns a path into one.

An acknowledgement for each removal would add a report to each. So the time is rounded up to 32 s, staggered by switch, and rounds read a slice of the awaited times straight from the tree. Forwarding keeps no state for it.

## Room for the ring

The plan's 126 runs, one for each epoch of a recovery, took all the numbers. It now cycles through 62, and applications have the other 64. So a run comes again after 62 epochs, not 126.
A cluster that an earlier release recovered into epoch 62 or later may have numbers in the ring. It is refused grants until it has none.

Nobody knows how many numbers the lost versions of a recovery used. The ring leaps by its golden section for each epoch, so that places stay far apart whichever backup is used: 41 million numbers for one epoch, 16 million for two, and 6 million for five.
The lost services have no tombstones. A switch that has one's rule must be back, or revoked, before the ring comes round to it.
