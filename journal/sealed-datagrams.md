# Sealed datagrams

The keys no longer come by TLS: see [hello](hello.md). [polled-sockets](polled-sockets.md) has the present costs.

## The problem

A restarted controller needed 35 to 50 s to take back the TLS sessions of 120,000 switches. It has to open any switch's first message with nothing but what is on its disk.
`go doc ./internal/net/datagram` has the forms.

## Keys

Only the last of these was built.

| Way | Judgement |
|---|---|
| A static X25519 key for each party, in the plan | No handshake at all, but no forward secrecy, and a second kind of key to manage. |
| Each switch's key on the controller's disk | A sync for each handshake, and an old disk loses the newer keys. |
| **TLS's exporter, and a cookie as in RFC 8915** | Two small keys on disk. Erasing one after two days gives forward secrecy. Each datagram from a switch carries 134 bytes of cookie. |

Nonces are random and of 24 bytes, so a restart or an old disk repeats none. The cipher is XChaCha20-Poly1305, which keeps only its key for each switch.

## What a review of the first version found

Each has a test that fails without its fix. None was released.

| Fault | Seen | Fix |
|---|---|---|
| A controller that listens on all addresses answered from the one that the kernel chose, which a stateful firewall would drop. | A call to 127.0.0.9 was answered from 127.0.0.1. | The address that was called is part of the path, and is saved with it. |
| Binding a cookie to an address did not stop all redirection. After a controller's restart, a replay from before the *switch's* reboot was taken, and pushes go by the last message's path. | The replay was taken. | Cookies have serials. An older one draws only a new cookie, which a live sender uses and a replayer cannot. |
| A switch took a replay any number of times, such as an old grant of no credit. | 1,000 messages came as 5,500. | A window for each of the controller's runs. |
| Every made-up datagram drew a refusal, whose sending costs more than its rejection. | 200,000 of 200,000. | 20,000 a second, after a burst large enough for a wiped controller. New cookies have a limit of their own. |
| A send could block. The kernel charges a socket for datagrams to dead neighbours until ARP gives up, and a shard's receipts wait behind them. | It hung for as long as ARP tried. | Sends never wait. Restored paths are spread over the sockets, where all had used the first. That part has no test. |

What remains:

- After a restart, a replay of a switch's current path is taken once more. Its answer goes only to that switch.
- In a flood, a wiped controller's true refusals share their limit with the false ones.
- A socket that dead neighbours have filled loses what is sent to its other switches too, until ARP gives up. An agent's own send can still wait.

## Costs

These were taken on a busy 32-core virtual machine (AMD EPYC), three runs each, so they give only the order of size.
The first five are from `go test ./internal/net/datagram -bench Server`, which leaves the kernel out. The rest are CPU time for 1,300 bytes on loopback.

| | µs |
|---|--:|
| Open a true report of 150 bytes | 1.1–1.2 |
| Reject one with a changed byte | 1.1–1.3 |
| Reject a made-up one | 0.6–0.8 |
| Turn away a replay from another address | 2.6–4.1 |
| Seal a receipt of 1,200 bytes | 3.5–3.7 |
| `sendto` | 4.2–6.4 |
| `sendmmsg`, for each of 50 | 5.7–6.8 |
| The send that never waits, through `x/net` | 6.4–8.2 |

The kernel's path is the floor, and sealing costs less than it. **Batching showed no gain**, though I had expected one, so sends are not batched. Batched reads were not tried.

A socket held 332 reports at Linux's default `net.core.rmem_max`. So a controller opens up to 64, which hold about 21,000, and need not refuse to start.
No drill was played at that setting. The package ships no sysctl, since one could lower a value that an operator has raised.

`small`, with the leader and its successor crashed, `--loss 1` and `--false-datagrams 30000`, lost nothing and had a p99 of 156 ms, in one run. Larger floods were not timed.

## The harness's lag

**The aim of 20 ms at p99 is still missed**, and the full hurricane was not played with datagrams. One run of a third of `national` (40,000 switches, 6,700 updates a second,
no services, 25 s and so no hurricane, seed 3) on 11 cores, with profiling on and the machine's other cores busy, lagged by 43 ms at p99 and 140 at most. Its latency was 86 ms at p50 and 242 at p99.

The fleet's profile is flat: Go's scheduler 20%, sending 10%, receipts 10% and signing 9%. No one cut would halve it.
Loading took 75 s, and fetching keys was 54% of the fleet's CPU in that time.
