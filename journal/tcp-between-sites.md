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
| **Reno** | **23** | **14** | **14 to 21** |
| 450 KB a second between, no padding: BBR | 184 | 39 | 21 to 25 |
| CUBIC | 172 | 77 | 41 to 75 |
| Reno | 155 | 22 | 15 to 16 |

- **What costs is a connection's first burst**, and that is three times the estimate. It follows every restart of a peer.
- **BBR stalls small messages.** With 500 writes a second, two of its four runs had waits of 210 and 255 ms, and a p99 of 105 and 136. None of the eight others passed 60. That fits its probe of the round trip,
  which holds a connection to four packets for 200 ms, at most every ten seconds; I did not trace it. With two controllers down, one such stall holds up every commit.
- **`tcp_slow_start_after_idle=0`**, which I had meant the package to set, helped only CUBIC under steady traffic: 13 to 18 ms in the later bursts. I had expected Reno's window to decay too, and do not know why it did not. Another kernel may differ.

## What was chosen

Peers' sockets choose Reno. It needs no privilege and no module, while CUBIC is not allowed to an ordinary user where BBR is the default. A new connection for batches pads its first six heartbeats, from 16 to 512 KiB.

Not tried: a path with loss, where Reno regains its window more slowly than the others; and many connections to each peer, of which a first burst would need fifty.
