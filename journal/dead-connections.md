# Noticing a dead connection

**Superseded** for switches by [one-timer](one-timer.md).

## The problem

After a silent cut of 60 s, a switch's change was saved 51 s after the heal. TCP doubles its wait at each retransmission, and the
agent never gave a connection up. One dial could hang for 15 s in the same way, with no second one started.

No drill had shown it. I expected to find that the lab released held bytes at the moment of healing, but it did hold them for a
model of TCP's backoff. What it hid was different: the cut was made in the controller's process, so the kernel below went on
acknowledging packets and completing connections. A dial never hung, and it failed as soon as the cut ended. Now an isolated
controller attaches a filter that drops everything to its sockets for switches and readers (`wan.Blackhole`). That needs no
privilege, and the other end meets real TCP.

## How to tell

Only the last of these was built. The others were ruled out by argument.

| Design | Why not |
|---|---|
| Heartbeats, as between peers | A controller has 5,000 switches and gets about 700 reports a second from them in a storm. A beat every 2 s would be over three times its packets. |
| A deadline for the home's answer | An overloaded or paused home is late too, and would then get thousands of handshakes. |
| `TCP_USER_TIMEOUT` at the switch | It also ends a connection whose window is closed, which is how a home holds back a large table. And with it, one lost keep-alive probe is fatal. |
| **The kernel's count of timeouts in a row** | Chosen. A busy home's kernel still acknowledges, the count scales with the round trip, and it is read only when something was sent. |

That covers what the switch sends. A receipt that is lost in a cut backs off at the *home*, where the switch cannot see it, so
three more things were needed. A home ends a connection after 2 s of unacknowledged data. A switch that waits for a receipt has the
kernel probe each second, and so meets the reset. And an idle switch probes every 7 s, which is about as many packets as both ends'
default probes were. The price: what a home pushes to an idle switch during a cut of 2 to 10 s can arrive 7 s after the heal.

A proxy acknowledges for a dead server, and other systems than Linux do not give the count. For those, 20 s with no word while a
report waits ends the connection.

A hanging dial is joined by a second, which is replaced after each pause. The first stays, because with a slow resolver or a round
trip of a second no short attempt would ever finish.

## Figures

360 agents, a client and a mirror in one network namespace, seven controllers in another, and nftables dropping packets at both
ends of the veth pair. One run each, on a shared machine. Times are from the heal.

| | Slowest change saved, before | After | Client fresh, before / after | Mirror fresh, before / after |
|---|---|---|---|---|
| A cut of 1.5 s | 1,639 ms | 404 ms | 286 / 194 ms | 1,499 / 164 ms |
| 3.5 s | 3,228 ms | 483 ms | 926 / 52 ms | 678 / 222 ms |
| 14 s | 13,524 ms | 206 ms | 576 / 239 ms | 305 / 242 ms |
| The third home was cut off until 1 s ago, and now the other two fall silent | 11,785 ms | 153 ms | | |

After the later changes to handshakes, a cut of 60 s gave 384 ms, and agents of the third release still reported to these controllers.
With 5% of the packets lost each way the slowest of 1,080 changes took 213 ms.

## The other end of a link

The end that countersigns a link asks a home whether it was saved. It took the homes in turn, with waits that doubled to 2 s, so two
silent homes cost 1.6 s in the simulator, and more after an outage. It now asks the favourite, and then all.
