# Polled sockets

## The problem

With datagrams, a national controller spent 27% of its CPU on the way in and out, and 14% in Go's scheduler. The simulated switches took 10 cores, or 500 µs an update.

A datagram that finds a Go process idle costs a wake-up from `epoll`, a goroutine's switch, a read, a second read that finds nothing, and other threads that spin. The sender pays for the interrupt too.
A controller had eight such sockets. Each lab process had 64, each with four goroutines, and set a kernel timer for each delayed datagram.

## What was done

- **Go's poller no longer sees the sockets.** One goroutine is woken by the first datagram, and then looks every millisecond until it finds nothing, with `recvmmsg`. A socket that fills a batch gets a goroutine of its own until it is empty.
  That costs a report half a millisecond on average, and in the lab its receipt as much again. A real agent has one quiet socket, and reads it plainly.
- The lab's delays share one goroutine, which lands what is due each millisecond. So they are now up to that much too long.
- One goroutine advances all of delivery's shards. A burst's receipts are spread over all cores, where they had half.
- **Probes outnumbered reports**, which I had not guessed: 5,100 a second against 3,400 at a fifth of the national size. The first 6,500 switches probed more often than the rest; now the first 1,300 do, and the first 256 as before.
- Saving the contacts made 18% of a national controller's garbage. It now reuses its message, and writes a quarter as often.

A blocking `poll` would have been portable, but holds one of Go's processors until the monitor takes it back. It was not built. Other systems than Linux get one plain socket.

## Figures

A fifth of `national` (24,000 switches, 4,100 updates a second, 30 s), one profiled run each, on 14 cores of a Xeon whose other cores were overloaded. "After" has the first two changes and the [hello](hello.md).

| CPU, s | Before | After |
|---|--:|--:|
| The switches in all | 53.6 | 36.4 |
| Go's scheduler | 12.2 | 6.3 |
| TLS | 4.5 | 0 |
| Sending, in the kernel | 4.8 | 3.9 |
| Signing | 3.3 | 2.7 |
| Checking receipts | 4.9 | 4.0 |

The last two did not change in code, so about a sixth of each row is the machine's mood.

## The roofline

On that machine a send on loopback takes about 8 µs, a signature 20 from cold memory, and a receipt's check 35. A report needs three sends, a signature and a receipt, so about 80 µs, and links' handshakes and probes add 40.
The switches took 290 µs an update. What is left is flat: the scheduler 18%, allocation 9%, and cache misses throughout.

**A lag of 20 ms in a national burst is out of reach on one machine.** 29,000 signatures and first sends are 0.8 s of CPU, which is 25 ms on all 32 cores with the controllers idle.
