# Votes by datagrams

## The problem

A block cost each controller 5 ms of CPU, where a skeleton with real signatures, sockets and syncs took 1. Two of the five went to writing and reading twelve TLS connections, each with a goroutine that Go's poller had to wake.
And a vote waited behind any stall of its connection: [tcp-stall-holds-commits](bugs/tcp-stall-holds-commits.md).

## The options

| Design | Verdict |
|---|---|
| Bare datagrams that repeat recent votes, beside TCP for the rest | The first sketch. Cuts and short batches share the channel with votes, take 3 or 4 datagrams in a storm, and the replica's meter of lag takes that channel for ordered. It also needs a second path for old peers and firewalls. |
| QUIC | Not tried. Its streams stall on a loss as TCP's do, and its Go library has goroutines and timers for each connection, which are the cost. |
| Our own retransmission and congestion control | Not built. It is TCP again, less well tested. |
| **One ordered stream with two carriers** | Built, as package `express`. |

Each frame has a position. It goes by UDP while that works, and anything in doubt is handed to the TLS connection, which was there anyway. So loss, a large message, a flood, a firewall and a peer of the last release
are all one case: the link rests, and TCP carries the frames. Nothing is negotiated. A peer that has never sent a datagram gets the frames without positions, as before.

The keys come from the connection's exporter, so there is no second handshake, and a datagram is attributed as a frame is. ChaCha20-Poly1305 was chosen over AES-GCM since a connection may last for years, and GCM would need new keys.

Three things went wrong on paper before they were written:

- **An acknowledgement is no proof that datagrams pass.** With UDP barred in one direction, the frames that TCP repairs are acknowledged, so the link would resume, stall and rest for ever. It resumes only on an echo of a later datagram.
- **A datagram overtakes the last frame that went by TCP,** and looks like a loss. The receiver says where its hole ends, and the sender ignores a hole that it has given to TCP.
- **One socket is shared by all.** Connections kept a flooding peer apart from the rest. Past 50,000 datagrams a second the socket is left unread for 5 s, and both ends of each link turn to TCP at once. So anybody who reaches the port can take the gain away, and no more.

Datagrams stop 1.2 s after their connection has fallen silent. A peer that sends votes and can send no long batch is worse than an absent one.

## What it gains

The reference storm, `gen meridian --seed 811 --seconds 20`, with round trips of 10, 20 and 25 ms, on a quiet 32-core machine, in turn. The second row is the third's build with the socket unused. Cores are the mean of the seven, and then the busiest.

| Build | Cores | Median, ms | p99, ms |
|---|---|---|---|
| 7c04dbba | 1.55, 1.45, 1.42; 1.74, 1.66, 1.62 | 41.7, 39.5, 39.0 | 128, 97, 99 |
| With [the new loop](one-wake-for-each-event.md) | 1.46, 1.44, 1.49; 1.68, 1.65, 1.69 | 39.4, 39.1, 40.1 | 106, 97, 104 |
| **And datagrams** | 1.14, 1.14, 1.18; 1.23, 1.22, 1.27 | 38.1, 38.1, 38.4 | 107, 97, 93 |

The host was busy in the first run of the first row. So datagrams save 0.3 of a core, and 0.4 at the leader, and about 1.3 ms. The p99 is unchanged. The study had computed 0.5 of a core and 3.5 to 4 ms.

**Part of that is the instrument's.** The lab delayed TCP inside the controller, with a timer and a copy for each write. It now sends a datagram at once, and the receiver holds it back. Those from other sites go to a second socket that wakes nobody,
so each costs one waking, when it is due. The study put the old delays and the recorder together at 0.06 core.

## On a path with real TCP

The lab delays bytes above TCP, so it shows neither stalls nor windows. A rig in 4fc7c28e joins two meshes through a TUN device, with a round trip of 25 ms, an MTU of 1,500 and BBR. Votes go every 2 ms. A leader's link also has 4 KB every 5 ms.
Each cell is one run of 22 s, and has a vote's p99 and longest wait past the wire, in ms.

| Link | Loss | TCP | Datagrams | Time spent resting |
|---|--:|--:|--:|--:|
| Votes | 0.5% | 30; 39 | 4; 9 | 0% |
| Votes | 3% | 51; 92 | 5; 16 | 1% |
| Leader's | none | 42; 195 | 5; 11 | 0% |
| Leader's | 0.5% | 35; 180 | 103; 186 | 81% |
| Leader's | 3% | 136; 185 | 65; 193 | 97% |

The waits near 190 ms fit BBR's probe of the round trip. **A lossy leader's link still has them,** since it mostly rests. Two settings were changed after these runs:

- Repeating the last 256 bytes made the votes' 2.3 MB into 5.7. It is now done only for a minute after a loss, so a sound path pays nothing, and the first loss costs a round trip.
- A rest doubled unless the datagrams had worked for a second. That is now 200 ms. A leader's link with 0.2% of loss and a round trip of 60 ms then rested for 18% of the time, with a p99 of 59 against TCP's 62.

**Sending both ways at the start of a rest** is in the same commit, and was dropped. I feared that an idle connection's small window would turn a short stall into a long one. After a stall of 150 ms the longest wait was 149 to 154 ms either way, in six pairs,
and the p90 fell only from 4–12 ms to 2. Under loss it was worse, 171 against 59 at the p99 in one pair.

With CUBIC, 0.2% of loss and 60 ms, a leader's link falls behind by most of a second, with or without datagrams. TCP cannot carry 900 KB a second there, and the link rests for half of the time.

## Padding

[padding-fills-narrow-links](bugs/padding-fills-narrow-links.md) was meant to go with this change. It has not, since the queue that it fills is the network's, and datagrams wait there too.
