# What a report costs a switch, and what a drill wastes

## The problem

A report took 360 to 510 µs at a simulated switch, against a computed floor of 50. The aim was 100. At the national size each of the three processes held 13 to 18 GB,
and a drill with a storm of 30 s took 8 to 10 minutes.

**The aim is missed.** All figures are from virtual machines with busy hosts (AMD EPYC), and each says which kind of run it is from.

## The floor, counted again

The 50 µs were for warm caches on a quiet core. A signature takes 6.4 µs in its benchmark here, and took 15 to 18 in the same benchmark on one busy host. This is one profile of a fleet after the changes,
with 36,000 national switches and 16,100 reports a second:

| µs a report | | Can it go? |
|---|--:|---|
| Sending, in the kernel | 38 | Only with fewer datagrams. A report has three, and probes add one. |
| Signing the report, and links' handshakes | 29 | No |
| Checking neighbours' signatures | 14 | No |
| Reading the sockets, and opening what comes | 16 | Little |
| Checking and taking the receipt | 19 | About half is hashing. |
| Go's scheduler | 15 | Mostly the sockets' reader, which the first worker could stand in for |
| Allocating | 13 | Mostly the reporter's messages |
| The rest: the reporter's timers and bookkeeping, the device, the recorder | 87 | It is flat, and mostly waits for memory. |

So the first three rows alone are 80 µs on such a machine. At 8,200 reports a second in each process the caches are warmer, and one run on a shared machine gave 150 µs in all.

## The agent's gain

| Change | Before | After | How measured |
|---|---|---|---|
| A receipt's path is hashed once, and its votes are decoded only if the header is new | 12.8, 14.0, 13.1 µs; 25 allocations | 5.8, 4.8, 5.3; 2 | `BenchmarkReceipt/CheckPacked`, in turn |
| The same for an agent that shares no checks | 30.3, 30.0, 30.2 | 25.5, 23.9, 22.8 | `CheckPackedAlone` |
| That, with received messages in reused memory, and a link's key and window inside it | 15.5 KB and 112 allocations a report | 12.2 KB and 85 | `BenchmarkReport`, which includes the gateways |

`BenchmarkReport`'s time was 131, 117 and 147 µs before, and 112, 122 and 131 after, which is within the noise. The prefetches were not timed by themselves.

Two things held memory. A small string in a record kept its whole datagram, and the machine's emptied list of envelopes kept the messages of its busiest turn, 4 KiB a switch.

## The instrument's gain

Switches now share a queue with their socket, their delayed datagrams and their timers (`lab/kit/workers`). A datagram is opened and its turn taken in one go. One worker serves all queues, and sleeps in the kernel between ticks so
that it keeps its core. It calls in others when it falls 0.4 ms behind.

| 36,000 national switches, 20,000 updates a second, in turn | Before | With the queues |
|---|---|---|
| µs a report | 278, 282, and 510 with a starved host | 251, 256, and 261 with a starved host |
| Of that, Go's scheduler | 36 | 15 |
| Lag at p99, ms | 5.4, 7.6, 145 | 5.4, 4.5, 3.8 |
| Latency at p99, ms | 143, 144, 4,389 | 140, 142, 142 |

The host was starved at different moments in the two worst runs, so they show nothing. The median lag rose from 0.3 to 0.6 ms, since events are played every 0.5 ms and not every 0.25. Delayed datagrams are up to 0.5 ms late, where they were up to 1.

**Memory.** `WarmHeap` took one large block, which got pages of its own, while the garbage went to holes that the kernel had taken back. Time under `asyncPreempt`, 11% of the national profile, is most likely those faults. It now takes small pieces, and
the heap's goal is three times what is live, where it was four. Processes of 4,000 reference switches held 2.7, 2.9 and 3.1 GB before, and 1.3, 1.4 and 1.6 after, in the collapsed runs of [the highest rate](#the-highest-rate).

The storm was not timed again after the mends of the next section, nor were all changes timed together on a quiet machine.

## A regression, and its two causes

The first queues made loads slower on starved cores, and were in use for a while before I saw it. These are 4,000 national switches and four controllers on two cores, two or three runs each:

| | Load, s | The switches' time in sending, s |
|---|---|---|
| Before | 15.7, 19.4, 17.6 | 0.7, 0.8, 0.9 |
| The first queues | 21.9, 24.4 | 1.4, 1.4 |
| An agent's first turn is not queued | 18.7, 19.7 | 1.0, 1.2 |
| And outgoing datagrams do not wait for turns | 16.1, 16.5 | 0.7, 0.6 |

An agent's timers begin when its machine is made, so they ran out before its first hello had left. And the wait for a core had become part of every round trip. Both drew retries. A simulated network must never wait for the simulated switches.

## At a controller

A path now remembers its switch's number for as long as the plan stays. Finding it was 2.0 s of the 14 that two national controllers spent on arriving datagrams. The table of paths has keys of 8 bytes, where they had 42, and took 1.5 s.
Neither was timed by itself afterwards. A receipt's send is 8 µs in the kernel, of 14 in all.

## What did not help, or was not built

A small C program sent datagrams of 400 bytes over loopback, twelve every 0.3 ms, to sockets that were polled each millisecond. Two runs:

| µs a datagram | Sending | Receiving |
|---|---|---|
| From 64 dual-stack sockets, as the lab does | 6.2, 6.4 | 2.4, 2.8 |
| From IPv4 sockets | 5.9, 5.9 | 2.4, 2.8 |
| Connected | 6.1, 6.4 | 2.6, 2.8 |
| Three in one `sendmmsg` | 5.9, 5.7 | 2.4, 2.4 |
| Three in one, by `UDP_SEGMENT` | 4.1, 4.0 | 2.3, 2.1 |

So batched sends were not built: the cost is the stack's, and not the call's. Segments need one size and one destination, and a report's copies have three.

| Option | Why not |
|---|---|
| A goroutine that keeps time, and wakes a worker at each tick | Built first. In one run on a shared machine it cost the same as the old fleet, 219 µs against 223. |
| A thread for each share of the switches | A thread that loses its core would hold up its switches, and twenty would each wake for half a report. Not built. |
| Delaying what switches send at the receiver | That would put the lab's cost into the controller. What they receive is delayed from the kernel's timestamp. |
| The real agent's reader takes the turn itself | It spares one waking for each receipt, on a switch that has about one a second. A long turn would then fill the socket. Not built. |
| A buffer of records for each queue | The recorder is 1.5% of the fleet. |
| Cheaper checks of decisions | They were under 0.5% of the national profile. |

## The highest rate

It was not measured. The one try, at 60,000 a second, met a host that took most of the machine's cores, and both builds collapsed in all three runs: the p99 was 4.4, 9.6 and 9.4 s before, and 10.3, 7.9 and 11.1 s with the first queues, of which two runs also had failed reads. At 25,000 a second a report cost the switches 150 µs and each controller 48, so
100,000 a second would take 49 such cores. Datagrams in and out are about a sixth of a controller's share.

## A drill's wall time

One national drill with services and crashes, on a starved machine:

| Step | s | Whose |
|---|--:|---|
| Loading the network and its services | 160 | The product's: the switches' time in sending suggests 200 datagrams each, most of them retries and probes |
| The storm | 30 | |
| Until the rules stop changing, and 15 s more | 130 | The product's |
| Exporting 10 million flows and 200,000 paths from seven controllers | 56 | The public client's proofs. Left. |
| The checker, and beside it the figures and the judge of services | 45, and 91 to 110 | The lab's |

The judge of services runs on one core, and needs only the switches' and applications' records. It now starts with the export. It also keeps each link's light and each probe's trip in dense arrays, and decodes reports ahead on another core.
On that history it took 77, 74 and 75 s of CPU before, and 56, 50 and 52 after, with a byte-identical result. The overlap was not timed in a national drill.

The checker has 30 s on one core, in a dozen pieces, and was left. With writes it went through every switch's stream after each one, and through every service for a put at a port. A national check with 5,000 writes a second did not end in nine minutes.
Both loops are gone. I found them by reading, and have not timed that check again.
