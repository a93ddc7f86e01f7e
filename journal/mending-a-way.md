# How a switch mends its way to the controllers

## The problem

Five cases left a switch mute among seven healthy controllers, while fresh routes crossed links that it knew to be dead:
[a controller's new address](bugs/new-container-address-mutes.md), [a NAT's](bugs/nat-new-address-mutes-site.md), [a dead address family](bugs/dead-address-of-name.md),
[a narrow hop](bugs/fragmenting-path-stalls.md) and [a one-way cut](bugs/one-way-cut-not-relayed.md). The socket, the address and the medium were each chosen once, and any message of a controller counted as proof of reach.

The hard part is that a dead way looks just like an outage, and a way that loses large datagrams like an overload. In those every switch tries its cures at once, when the controllers can least afford it.

## The choice

Only answers count. Each controller is `silent`, `answering`, `narrow` or `streamed`, and the courier is `resting`, `probing` or `waiting`. The cheap cures come first.

| Cure | Costs a controller | When |
|---|---|---|
| A probe from a new socket, to every address | one new cookie | after 1 s with no echo |
| The neighbours | a poll | as before, but pushes no longer put it off |
| A probe that fills a datagram, and a small one | two echoes | controllers answer, and the switch is not served |
| A probe by TLS | a handshake | at most f answer, or three full probes were lost while small ones passed |

A probe's kind is the last two bits of its time. So the echo tells the pure machine which way works, and the driver need not.

## Options that were not built

- **A new hello from the new socket.** It needed almost no code, but every outage of over a second would end with a handshake for each switch and home. A cookie does the same work.
- **One cure at a time, in place of the usual way.** At the end of an outage most switches would be on some cure, and late. The usual way is kept until another is answered.
- **Smaller datagrams.** A receipt would take two, and agents of 13b75d06 bound the parts of a message.

## What went wrong

**The first version fed overloads.** `TestLateReportsDoNotFeedAnOverload` caught it. These are the worst of its eight runs, with four seeds:

| Build | Messages for each report | p99 at the end |
|---|--:|--:|
| Before | 11.6 | 253 ms |
| Cures from the second retry; f homes believed for 2 s (one seed only) | 14.8 | 1,721 ms |
| f homes believed for 3 s, and no full probes while they ask for quiet | 13.9 | 1,301 ms |
| And no cure in the first 3 s of a wait, unless nobody answers. **Kept** | 11.6 | 283 ms |

I had guessed that the shorter belief was the cause. It was mostly the probes.

**The neighbours hid a broken cure.** In the simulator 199 of 200 seeds passed while a switch that had turned to a stream was at once marked silent again. Half of the seeds that leave a direct way now have the controllers drop all polls.

**A push does show that a controller can write.** When pushes stopped counting for that too, a booting switch left the first home that had turned fresh. Two tests of the peak then missed their limits, by 1 and 15 ms, though their spread over 16 seeds was as before. With that put right, their transcripts were the same as before, byte for byte.

**Liars kept a switch from the stream that it had found,** in 2 of 1,000 seeds. A controller whose stream answers in an overdue wait is now the carrier, and a switch that needs streams does not believe f homes.

## The result

`go test ./lab/sim -run SomeWayWorks -line-seed 70000 -line-seeds 1000` gives one of six switches one or two faults of its line, reorders frames, and may restart its agent. On those fresh seeds every link-down was saved within 9.0 s, and the median was 45 ms.
The switch has at most 100 new flows under way there. [A whole table on a slow line](bugs/table-holds-link-on-slow-line.md) has a test of its own.

On real processes, once each and with no neighbour, 100 flows were saved after 2.0 s with UDP barred, after 4.2 s with large datagrams lost on the way up, and after 3.7 s on the way down. A restart then took about 10 s.

## The cost

- An agent may hold a socket for each controller, and one more for each that it seeks.
- In an outage of all, switches dial controllers that are down. A dial that meets one's return costs a handshake, which 13b75d06 never did. That is why the pause grows with the switch's number.
- So a switch with a high number, no datagrams and no neighbour to carry it may need 30 s for each controller that it tries. One whose program owns the socket gets no new one.
- The simulator has no sockets or addresses. It plays a spoilt NAT as the loss of all datagrams, and the move to a new socket is tested apart.
