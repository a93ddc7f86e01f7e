# What a switch's report costs its home

At the third release, switches' sockets, TLS and receipts cost a controller 12 to 19 µs for each report of the cluster, and the aim was 6. A home
has about a sixth of the reports, so that is about 100 µs for each of its own.

Figures from "separate machines" are for seven 4-core virtual machines, with the switches on three others. They are the CPU profile's time under
package `gateway`, divided by all the reports of the run. They leave out the scheduler and the kernel's work on arriving packets.

## The query after each link-up

The end that countersigns a link asked a home, 250 ms later, whether it had been saved. That was 0.25 to 0.57 queries a report, each with a proof
larger than a receipt's.

| Design | Why not |
|---|---|
| Homes push the record to the other end | It saves the query, but not the proof and its packet |
| The reporter passes its receipt over the link | It takes four frames, and the other end still checks a certificate and a proof |
| **The reporter says "saved" over the link** | Chosen (a33770c), and the only one built |

The word is unproved. I first thought that ruled it out, but a neighbour that would lie in it could as well refuse the handshake. What has to stay
proved is `Observer.Certified`, so a port with a tag still asks, and now at once.

One run each at 15,000 reports a second on separate machines: p50 and p99 went from 122 and 605 ms to 87 and 357, and the busiest controller from
1.92 cores to 1.84. The gateway then took 9.2 µs a report at c4.

## TLS records without `tls.Conn`

The profile was flat, and full of first touches of cold memory: a mutex, an atomic flag, a poll descriptor. So the gateway took the traffic
keys from `crypto/tls` after the handshake, as kernel TLS does, and sealed records itself (54c295e). Callers saw plain TLS 1.3, so nothing was
negotiated. The same commit finds a home's own reporters in a block through a bitmap, and drops the gateway's allocations but for the report itself.

I expected 1 to 2 µs, and got none that I could measure: 9.2 µs before and 10.1 after, one run each, on hosts that vary by more than that.
It did save memory: `BenchmarkSessionMemory` gave 3,290 bytes a session against 7,380. That is 24 MB on a controller of the reference network, and about 240 MB at ten
times. It was kept for that at first, and then removed. Four percent of the memory does not pay for 265 lines of our own TLS, with no key update, that all seven controllers
would run on input from any switch. The bitmap and the saved allocations stay.

## Polling each millisecond

In a prototype, polling the sockets once a millisecond saved a fifth. Here it saved nothing: 10.0 µs against 9.8 and 9.7, with the scheduler's share unchanged. At 10,000
reports a second a poller gets less than one a millisecond, so there is no batch to gather, and at high rates batches form by themselves. I also suspect that Go's own poller
still wakes for each packet, since the sockets stay in its set. It was three lines, and never committed.

## UDP

Built in 14752d7, and removed in ae523b8. TLS carried a key for each connection. Reports of up to 896 bytes and lone receipts went in AES-GCM
datagrams, with `recvmmsg` and `sendmmsg`. A report that was overdue went again by TLS, as did later ones until a probe was answered.

| | TLS | UDP |
|---|---|---|
| Separate machines, 10,000 a second, two runs each: µs a report, mean of the seven | 9.8, 9.7 | 9.8, 10.1 |
| The busiest controller's cores | 1.29, 1.29 | 1.29, 1.29 |
| p99, ms | 89, 84 | 105, 84 |
| One quiet machine, MTU 1,500, 1% of switches' packets lost each way, 12 s of the storm, three alternating runs: µs a report, mean of c1, c4 and c6 | 13.2, 11.8, 10.6 | 11.0, 10.3, 11.1 |
| p99, ms | 142, 160, 141 | 149, 143, 143 |
| The slowest update, ms | 445, 337, 263 | 543, 443, 440 |

The prototype had promised 23 µs against 52 for each report at its home. It sent receipts of 1,300 bytes, in one datagram. In the real runs
sending cost more by UDP than by TCP, 3.2 s against 2.2 of the seven's profiles. My explanation is that a real receipt often needs two datagrams, where TCP hands
the kernel one buffer; I did not count them. The prototype also did nothing but move packets. In the product the system calls are only 2.7 of the 9.7 µs, so no
change of transport could have reached 6.

Under loss both wait for the hedge, so their p99 is the same. UDP would also have needed a second hole in every firewall, and 500 lines.

## Where the 9.7 µs goes

That is at 10,000 reports a second. At 30,000, where batches are larger and caches warmer, the final code takes 6.6 µs (one run, eeb87dd), so the
aim of 6 is narrowly missed. The shares below are read from one profile, and rounded.

| | µs a report |
|---|---|
| System calls: write 1.6, read 0.7, poll 0.4 | 2.7 |
| The receipt's proof and message | 1.2 |
| Decoding the report | 0.9 |
| The gate, and noting that a receipt is owed | 0.9 |
| Finding the sessions of a block's reporters | 0.7 |
| Opening and sealing records | 1.1 |
| Locks, maps, and the layers between a session and its socket | 2.2 |
