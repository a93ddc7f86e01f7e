# TCP between the sites

## The problem

A home sends each peer up to 750 KB in a burst, after seconds of little. Slow start was estimated to add 100 ms. The lab delays bytes above TCP, so no drill on one machine can show it.

## The trial

A throw-away program put a TUN device in a network namespace, and gave each packet back after 30 ms, with an MTU of 1,500, no loss and no limit on the rate. One connection ran over it for 33 s, on Linux 7.3.
Times are in ms past the wire's 30, from one run each. The machine was busy, and the program needs about 14 ms to carry a burst.

| 750 KB every 5 s | First burst | Second | Later ones |
|---|--:|--:|--:|
| Heartbeats between: BBR | 318 | 42 | 32 to 42 |
| CUBIC | 336 | 29 | 14 to 15 |
| Reno | 346 | 65 | 15 to 27 |
| The same, and 1 MB of padding at the start: BBR | 35 | 33 | 32 to 36 |
| CUBIC | 21 | 15 | 15 to 18 |
| Reno | 23 | 14 | 14 to 21 |
| 450 KB a second between, no padding: BBR | 184 | 39 | 21 to 25 |
| CUBIC | 172 | 77 | 41 to 75 |
| Reno | 155 | 22 | 15 to 16 |

- **What costs is a connection's first burst**, and that is three times the estimate. It follows every restart of a peer.
- **BBR stalls small messages.** With 500 writes a second, two of its four runs had waits of 210 and 255 ms, and a p99 of 105 and 136. None of the eight others passed 60. That fits its probe of the round trip,
  which holds a connection to four packets for 200 ms, at most every ten seconds; I did not trace it. With two controllers down, one such stall holds up every commit.
- **`tcp_slow_start_after_idle=0`**, which I had meant the package to set, helped only CUBIC under steady traffic: 13 to 18 ms in the later bursts. I had expected Reno's window to decay too, and do not know why it did not. Another kernel may differ.

## Reno was a mistake

On that evidence I had peers' sockets choose Reno (11744765), with no trial on a path that loses packets. On thirteen machines the national network then did not load in ten minutes, where it had taken 40 s.
The switches' boot fills each machine's link, which drops about 3% of all packets. Reno's window fell to 11 to 48 packets, votes queued, and there were 356 terms. That build had other changes too.
A stall of 200 ms now and then is the lesser harm, so sockets again use the host's default. CUBIC also takes loss for congestion, and was not tried there.

The same run showed a bug in the padding. A reader allowed each connection 1 MiB of it, and took any more for a malformed message. But an outbox outlives its connections, so a replacement also brought what
had been queued for the last one, and honest peers blamed each other. Padding now only pays the connection's tokens. The test is `TestPaddingThatIsLeftOverIsNoOffence`.

## What stays

A connection for batches that has lasted 600 ms pads six of its heartbeats, from 16 to 512 KiB, at moments when it is idle. That helped all three controls alike.

BBR's stalls are not dealt with. Sending each vote over two connections should hide them, and was not tried.

## As built

These are the details and figures of the design as it stood at 47547c68.

### Bandwidth

Give the controllers 150 Mbit/s each way between every two sites at the default promised rate, which is a little over twice what they use. The rest clears bursts, and lets a controller catch up.
Give them 40 Mbit/s even at a low rate, since each new connection for batches opens its TCP window with 1 MB of padding.
The busiest trunks are those out of the leader's site, and any site may lead. These figures include packet headers and the switches' traffic, for seven controllers placed 3+2+2 and 1,200 switches at a steady load:

| Updates a second | Busiest trunk, one way | All trunks together |
|---|---|---|
| 100 | 8 Mbit/s | 40 Mbit/s |
| 1,000 | 24 | 110 |
| 3,000 | 42 to 55 | 175 |
| 5,000 | 49 to 64 | 205 to 225 |

They were counted at a packet router between network namespaces on one AMD EPYC machine, with round trips of 10, 20 and 25 ms. Readers and mirrors in other sites come on top.
While a trunk is too narrow commits are late, and they [recover](late-is-not-lost.md) within a few seconds of its mending.
