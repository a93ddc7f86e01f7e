# Who waits in a boot, a backlog and an overload

This follows [overload.md](overload.md). Figures are from seven 4-core virtual machines with one 8-core machine of switches in each site, one run each. There were three such
clusters, their hosts drifted, and other work changed the controller meanwhile. So rows differ by more than the change that is named, and only large differences count.

The profiles found little. What found each cause was a timeline made from a drill's history: for each half second, the reports signed, sent and saved, their waits, each
controller's share of the sends, and each process's CPU.

## Link-downs in an overload

### What is possible

At 80,000 updates a second about 30,000 are link-downs, and the cluster then held about 40,000 reports a second. So link-downs alone are three quarters of the capacity, if each
costs one report. Each cost two. A switch's reports commit in order, and a switch whose flow change waited at the gate had to take that along. The top rank was therefore overloaded
too, which is why ranking had gained nothing. No order at the home can mend that. The queue has to stand before the signature.

| Design | Why not |
|---|---|
| A second stream for link-downs | It changes what the view stores and which blocks are valid. |
| Other changes wait a fixed time in a surge | A surge is also a cluster that keeps up, at its highest rate. And the right time depends on the share of link-downs. |
| Each switch rests in proportion to its last wait | The signal is a second old when it acts, so I expected it to swing. |
| **The home says "hold" with a receipt, and calls switches in turn as it has room** | Chosen (0ff45a5), and the only one built. The signal is one round trip old, and there is no gain to tune. |

A held switch that has a link-down signs it at once, and what else waits goes along. Three changes to the gate came with it:

- Link-downs pass the congestion window. The homes of the far site see the longest commits, so their windows close first, and their link-downs would have queued.
- Copies go in only while the room is half empty. In the first half second of an overload switches send 75,000 reports for 29,000 signed.
- In a surge the window drops at once to what commits in about the target time. By eighths it took nearly three seconds.

Each rank now has a little room of its own, which replaced the count of turns that kept the lower ranks from starving.

### Figures

Ten seconds of `overload-80k`, unless it says otherwise. No run lost an update, failed a read or had a violation.

| Build | Cluster | Reports a second; in the worst second | Updates a report | Link-downs' p99, ms | All updates' p99, ms |
|---|---|---|---|---|---|
| 6be6b53, twice | first | 40,847; 35,873 and 41,055; 35,805 | 1.84 | 1,216 and 1,219 | 1,648 and 1,533 |
| Holds (46562b0) | second | 31,554; 26,379 | 2.44 | 488 | 1,410 |
| With the return to the nearest home; the switches ran up to 85 ms late | third | 35,215; 28,470 | 2.19 | 1,027 | 1,527 |
| The same with a target of a third of the promise in place of a quarter; up to 161 ms late | third | 45,616; 39,339 | 1.70 | 1,234 | 1,336 |
| a7a172f; one or two controllers were behind for most of the run | second | 27,635; 20,633 | 2.75 | 754 | 1,696 |
| The same at 100,000 | second | 30,706; 22,745 | 3.12 | 1,246 | 1,724 |
| A window that rests at a burst's size (a4d8683), at 90,000, twice; 61 and 51 ms late at p99 | first | 41,652; 36,433 and 44,561; 36,680 | 2.08, 1.96 | 938 and 993 | 1,312 and 1,330 |
| The same, with two link-downs under way; 30 and 102 ms late at p99 | first | 47,364; 39,702 and 40,316; 34,929 | 1.85, 2.16 | 452 and 1,473 | 1,112 and 1,803 |

Between those last four, the same cluster held `rate-50k` for 12 s: 48,094 reports a second, with a p99 of 448 ms. So they offered 1.9 times the highest rate, and certified 84% to 98% of it, or 73% to 83% in the worst second.

Two changes were for the overload's first second, which has a tenth of its link-downs. The window had stood wide open while idle, so half a second of other changes went in ahead of them. And a late switch's link-down waited for the one
before, which nearly doubles its time. The runs above do not rank the second change, and I kept it on that argument.

**What decides these runs is mostly the switches' machines.** I split each link-down's wait by its site and its home. In the run with 1,473 ms, the first second's p99 was 2.7 to 3.8 s for one site's switches through all seven homes, and
420 to 490 ms for another site's through the same seven. The slow site's machine was using over 5 of its 8 cores, beside the tunnel. The runs that met 500 ms had no such site. Two machines for each site would give a cleaner figure.

**The two halves of the target pull against each other.** Every run certifies the updates about as fast as they come, which is up to twice as many as at the highest rate. Holding only puts them in fewer reports. To certify 90% as many
*reports* as at the highest rate, with twice the updates in them, takes more CPU than the highest rate does. A wider window gets nearer, by batches that are larger because they wait longer. The only way to meet both is to leave
flows and link-ups uncommitted for the whole overload, in order to make more and emptier reports. That serves nobody, so I chose the link-downs.


### Going back to the nearest home

A crowded switch sends no copies, so its nearest home could not win its place back. Switches stayed with whichever home won their first hedge: in one run c6 and c7 each took over a fifth of
the sends and c1 a twentieth, and in another the three of dc1 took two thirds. A switch now tries its nearest again after about a second (fe3fed5). Shares then stayed between 5% and 25%, and mostly within 10% to 20%.

## A boot

### What a handshake costs

A full handshake costs a controller about 0.5 ms, and the switch as much, plus 0.2 ms for the dial. Of a controller's 17 s of CPU in a load, 3 were its 6,000 handshakes.

| Option | Result |
|---|---|
| Make only one of the three before the load is over | Built (c96b7ee). It also ends the copies: sends had been two to three times the reports, and are now 1.2 to 1.5 times. |
| Resume sessions, with tickets sealed under a secret from the controller's key | Built. `BenchmarkHandshake`, both ends and the socket: 0.86 to 0.96 ms in full, and 0.66 resumed. It is no more because `crypto/tls` always makes a new X25519 key. |
| P-256 in place of X25519 | 100 to 109 µs for a key and its secret, against 139 to 186. A tenth of a handshake did not pay for a change that older controllers would refuse. |
| Our own verifier for the handshake's signature | `crypto/tls` has no place to put one. |
| The switch dials its other homes only later | Not built. It spares mostly the lab's machines, and a switch whose first home lies would wait on every boot. |

My first resumption did little after a power cut: a profile still showed about 3,000 signatures checked. `crypto/tls` drops a ticket when a handshake fails, and switches redial a controller while it is dying.
I inferred that cause from the code. The ticket is now kept.

Spare handshakes first waited only while the gate was busy. But where the switches' machines were the slower side the gate was not busy, and the spare ones took those machines' cores. They now also wait out a crowd of callers.

### A boot is a surge

A boot has under 10,000 reports a second, so it was no surge, and ran at 200 blocks a second. A controller that stalled for a third of a second was 64 blocks behind and stopped voting. One spent five seconds
catching up, while its switches, which now had no other home, waited. A long report now counts for its work (c77861a).

### The longest table

Every load ended with two seconds in which one switch sent its 100,000 flows, and at ten times the network that was 27 s. The table had made almost no headway while the others loaded, for three reasons. It went to the back of
the gate's queue with each report. Its switch, being late, let the whole window drain before it signed more. And one switch may fill a sixteenth of a lane, which is four reports for each commit.

| Tried | Result |
|---|---|
| An eighth of the lane at all times (c96b7ee) | A mistake. It adds 31 ms to the worst delay, and a stolen key took p99 in the simulator from 77 to 184 ms. It was on main for five minutes. |
| A quarter while other switches' tables fill as much (9ff02d6), and every second turn at the gate for full reports | The last two seconds stayed, since by then there were no other tables. |
| A quarter in a surge; a table keeps its turn; full reports are signed while late | Kept. |

### Figures

Each drill begins with a load, so each gave a figure.

| Build | Seconds until the whole network is certified |
|---|---|
| 6be6b53 | 10.7, 11.2, 11.7, 12.2 |
| One home first, and a boot as a surge (5fea522 and a little later) | 9.3, 9.7, 9.9, 10.6 |
| The longest table; spare handshakes wait out a crowd; the watchdog (a7a172f) | 7.2, 7.7, 7.8, 9.2 |
| a4d8683, on another cluster | 6.5, 6.8, 7.2, 7.6, 7.8 |

At ten times the network the second row took 107 s.


### The lab's share

The machines of the switches are as busy as the controllers in a load, and often busier. One of them allocates 2.9 GB, and about a fifth of its CPU is the first touch of those pages. I had the kernel supply them before the boot (46562b0). That took
5 s longer on two machines than on the third, so the sites booted that far apart, and it was removed. It would need a barrier between the machines.

The watchdog of each connection read its socket's state four times a second for as long as the switch waited for anything. That was 7% of those machines' CPU in an overload, and more with the wakings. It now looks every 2 s once all data is acknowledged.

## Backlogs

| Drill | Before, s | After, s |
|---|---|---|
| `long-outage`: one site is cut off for 10 s | 1.5 to 1.8 | 1.3 |
| Every site's controllers are cut off for 11 s, at 800 updates a second | about 3, after longer cuts that the kernel made | 1.7 |
| `wipe`: from an empty disk to voting | 1.85 to 2.28 | 1.42 |
| `long-blackout`: all seven are killed for 10 s | 3.5, 4.2 | 4.2, 4.4, 4.8 |

The first three gain because the returning controllers no longer make thousands of handshakes while they have better things to do.

**The blackout gained nothing**, though one home comes first, sessions resume, and refused dials are half as many. Commits resume after 1.0 to 1.5 s, so 1.5 s was never in reach. After that, two things are short of CPU.
A controller has about two cores, and spends 1.6 s of one on routes, whose bounds are cold, and about 1.2 s on accepting and on the first handshakes. And the switches' machines ran up to 1.8 s late in three of the five runs. One of them
spends 13 of its 43 s of CPU in that drill on refused dials, whose garbage grows its heap. Reports that had reached a home took 300 to 500 ms.

A longer pause between refused dials would help the lab. I left it, because it would cost a real switch up to 2.4 s when one of its three dead homes returns.

## The gateway's share of a storm

In a profile of 12 s of the storm, on one machine with three cores for each controller, switches' sockets, TLS and receipts took 0.41 s at c1 and 0.69 s at c4. That is 0.03 to 0.06 of a core, or 4% to 9% of the controller, and a quarter to two fifths of it is
system calls. From a commit to the switch's verified receipt took 2.3 to 2.7 ms at the mean. I changed nothing there: halving it would gain a thirtieth of a core.

