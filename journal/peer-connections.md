# Connections between controllers

## The problem

Commits must resume within a second of a healed partition, and one flooding peer must slow only itself. TCP helps with
neither. After a silent cut it retransmits at 0.2, 0.6, 1.4, 3.0 and 6.2 s, so a 4 s cut lasts 6.2 s for an old connection,
and a connection request is repeated only after a second.

## Choices

**Replace, do not wait.** The accepting side sends a byte every 100 ms. After 500 ms without one the dialler starts a new
attempt every 150 ms and keeps the first that is admitted. Two simpler ways were thought through and not built. One attempt at
a time with a short timeout never connects over a long round trip. Giving up the new attempt when heartbeats return is wrong,
because each direction backs off on its own: their heartbeat can get through just after our retransmission was lost. The
silent connection stays in use until the new one is up, so a false alarm costs one handshake.

Measured once, with dc1 cut off for 4 s at 1,000 updates a second, round trips of 10, 20 and 25 ms and the lab's copy of
TCP's backoff: stale after 468 ms, and commits again 68 ms after the heal. It has not met a real kernel's backoff yet.

The figures later became 200 and 600 ms, with all connections beating at the same moments: with 31 controllers the
heartbeats had been 600 packets a second each way. See [block-cost.md](block-cost.md).

**Fewer attempts at a peer that is only slow.** With eight test programs on two cores, a cluster of seven failed to form for a
minute. A handshake took longer than its 3 s limit, so each lane kept some twenty in progress, and those took the time that
any one of them needed. The quick attempts are for lost connection requests. Once the peer's machine has taken one, the next
now waits 750 ms.

**The dialler says which attempt it kept.** The first version let the listener keep each peer's two newest connections. Working
through a paused controller showed the flaw before any test did: it wakes to twenty attempts in its backlog, completes them
all, and closes the one that the dialler chose. It would also have read the old connection's megabytes of stale votes to the
end. Now the dialler answers the first heartbeat on the connection that it keeps, and the one before gets 100 ms.

**Weigh before decoding.** A size limit does not bound memory: an empty vote is 2 bytes on the wire and over 100 in memory,
so a 2 MB frame can decode to more than 100 MB. A walk over the wire format, led by the schema, adds up the memory first.
It needs no change when a message gains a field. That weight is also what the peer's rate limit and queue count.

**An offence costs allowance.** Bytes are a poor measure of a junk certificate, whose cost is five signature checks. Each
offence that the replica reports takes 5 ms from its sender's allowance. A paused honest leader wakes and forwards reports
under an old root, which looks like a hidden replay (seen in a drill's log), so such offences are listed but neither charged
nor counted towards the alert. The charge proved far too mild, and bans replaced it: see
[controller-cost.md](controller-cost.md).

## What it costs

A follower at 5,000 updates a second on a 48-switch network used 1.24 cores in one profile, on a busy shared machine. System
calls were 19% of it, the scheduler's parking and waking about 14%, and all signature checks 19%. Decoding and queueing in
the mesh were 3.5%. At 1,000 a second controllers still used 0.8 cores. So the cost seems to follow the number of messages,
which follows the block rate, and not the reports. A longer block interval is the thing to try; it has not been measured.

## Later

Each connection now carries both directions, and a pair of controllers has two in place of four. See [healthy-latency.md](healthy-latency.md#fewer-packets).

## Details at 0dd39ee7

### The limits of a controller's process

| What | Limit |
|---|---|
| Connections to the metrics address | 32. Past that a new one displaces the one that has been idle longest. |
| CPU and memory | Those of the machine or the container: see the requirements. |
| A peer's message | 5 MiB, and 15 MiB once decoded. |
| The peers' UDP port | 50,000 datagrams a second, from anybody. Past that it is left unread for 5 s, and votes go by TCP. |
| Votes by UDP | Datagrams of at most 1,232 bytes, which count against the connection for votes. After a loss that no repeat mends, a late acknowledgement or a message over 32 KiB, that peer's votes go by TCP for 50 ms to 5 s. Its datagrams are ignored once that connection has been silent for 1.2 s. |
| A peer's input | 20,000 messages or 96 MiB a second on each of its two connections. More is no offence, but the connection that carries votes is closed once it has been held to that for 250 ms. |
| Output to a dead or slow peer | 20 MiB and one second on each connection; older messages are dropped. |
| A slow disk | Once 128 MiB wait to be written, the controller stops taking input. |
| Log lines that wait for their reader | 4,096 |
| Threads | `GOMAXPROCS` or the container's CPU limit, at least two, and four more so that a vote never waits behind long work |
| Heap growth between collections | Half. Collections come more often near nine tenths of a memory limit. The view's memory goes back to the system only when the process ends. |

#### Open files

- Each open stream takes one file. A switch that uses no datagrams keeps one to each of its homes.
- 768 are kept for the disk, the peers and the datagrams, and a quarter of the rest, up to 4,096, for readers.
- The log says when switches are turned away for want of files.

#### A silent peer

- A connection is replaced after 600 ms of silence in either direction, and the one for votes also when it is that far behind.
- The controller that opened it dials every 150 ms, or waits 750 ms if the peer's machine accepted the last call.
