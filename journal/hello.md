# Keys in one round trip

## The problem

A switch fetched each home's datagram keys by TLS. That took four round trips (TCP, TLS, the cookie, and a cookie for its address), a local port, and a dozen goroutines.
In loading a fifth of `national` it was 39% of the switches' CPU and 27% of the controllers'. In the storm afterwards, boots and spare keys were still 8% of the switches'.
A switch whose nearest home was down waited 100 to 240 ms before it could say anything, and its standbys always did.

## Options

Only the last was built.

| Way | Judgement |
|---|---|
| Keep keys on the switch's disk across boots | No help in a load, and the agent keeps nothing there but its key and trust. |
| One TLS handshake, whose controller vouches to the others | A liar could vouch for anybody. |
| X25519 between the two identity keys | No round trip at all, but a stolen key opens all recorded traffic. That weakens the threat model. |
| DTLS or QUIC | The same signatures through the slower standard library, and more round trips. |
| **A signed X25519 share each way, in datagrams** | One round trip. The welcome's cookie already names the switch's address. |

The controller's share lasts as long as its cookie key, and is derived from it. That saves a multiplication, and costs no secrecy, since the cookie key opens the traffic anyway.
Its signature covers the hello, so an old welcome is of no use. The hello is signed for one controller, and is not fresh: a replay draws a cookie whose key only the first sender has.
Unlike TLS it shows the switch's public key to an eavesdropper, and a sender with a false address can make a controller check a signature. So hellos wait for a third of the cores, the newest first, and a welcome is smaller than its hello.
**Only models have reviewed this exchange:** its author, and [one other](security-trial.md).

## What TLS had also done

- **It measured the distance**, by the kernel's count. A switch's carrier is its nearest home, and in a mass boot a hello can queue for seconds. So the kernel stamps each datagram, and the welcome gives back how long the hello was held.
- **It said why a switch was refused**, for its key or its protocol. A switch that cannot boot, and has had no welcome from a home for 10 s, now opens one stream a minute and logs what that says. At first any one welcome prevented that, which the upgrade's test caught.

## Figures

One run each, on 14 cores of a Xeon whose other cores were overloaded, with `--rtt 25,45,60` and profiling. The second row also has [polled sockets](polled-sockets.md), which were not timed apart.

| Loading 24,000 switches | Time, s | CPU for keys: switches, controllers, s |
|---|--:|---|
| TLS (83f524e4) | 24.8 | 48, 41 |
| Hello (2bccacbf), two runs | 13.0, 15.0 | 13, 16 |

On 32 idle cores (AMD EPYC), 83f524e4 and cb17d553 were played in turn with seed 52. The second has much other work too. The host withheld CPU in the first pair.

| | Before | After |
|---|---|---|
| Loading the reference, s | 42.5, 19.4, 13.6 | 7.9, 8.0, 6.8 |
| Loading `national`, s. **The aim is 40.** | 131, 90, 100 | 57, 48, 45 |
| Its hurricane with crashes: p99, ms | 24,375; 14,583; 13,831 | 6,936; 557; 476 |
| The worst 5 s | 27,243; 17,403; 16,533 | 9,124; 761; 662 |
| The switches' cores | 9.8, 10.0, 9.9 | 7.1, 6.3, 6.3 |
| Their lag at p99, ms | 2,755; 2,755; 2,452 | 1,159; 144; 122 |

X25519 is 60% of what is left, and is the floor of this design. From that time I estimate 135,000 welcomes where 72,000 would do: the rest answer repeats, and switches that gave up on slow homes.

**A wrong guess.** I took the reference network's boots to be free of TLS too. But a neighbour's key takes about 950 bytes to prove, so thirty did not fit in a message, and most switches opened a stream for them.
My first fix, records of 16 keys, changed nothing, because I had not measured that size. They now come eight at a time.

## What is left of a load

While it lasts, every switch's timer runs out again and again. Counting by kind, a switch sent about 30 messages in a load of 17 s and 80 in one of 46 s, most of them probes, so a slow load feeds itself.
Waits of up to 3 s while an honest controller answers would halve that. I did not build it, since a controller would have to hold reports and places for as long, and a liar could use the longer wait.
A port no longer asks for its neighbour's report while the cluster gives no credit. That took one process's queries in the reference's load from about 75,000 to 25,000.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Homes

A switch talks to f+1 controllers, its *homes*. That is three of seven, so at least one is honest. One is enough, because a controller cannot alter a signed report
or invent a receipt. Nothing has to be configured: a hash of the switch's key picks one home in each site. If the sites are too many or too uneven for that, it picks among all
controllers. When one is removed or convicted, only its switches move, and a new one takes its share from its own site.

There are no sessions. Each message says all that its answer depends on, and may be lost, repeated or overtaken. So a switch can use any controller at once, also one that has just restarted.

The switch always speaks first, to the controller's switch address. A [firewall](../docs/installing/requirements.md#the-management-network) has to allow that port for both TCP and UDP.

The datagrams' keys take one round trip: a *hello* and a *welcome*, each with a signed X25519 share. A controller gives hellos a third of its cores at most, and answers about 10,000 a second on each.
A switch greets its homes as it starts, and the other controllers one at a time, about 1 s apart plus 25 ms for each switch before it in the plan, and at most 30 minutes apart.
If too few answer to be sure of an honest one, it greets the others at once, or 2 s after its start.
