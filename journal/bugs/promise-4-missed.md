# promise-4-missed

**Open.** The 500 ms is missed when controllers keep crashing, by seconds on a large network. The figures in this table are from one 32-core machine, which also ran the simulated switches.

| Drill | p99 |
|---|---|
| The national hurricane, with two crashes at each burst | 2.8 to 7.7 s |
| `tenfold+kill-bursts+seconds-40`, at 4f6cd8d | 1.8, 3.5 and 5.2 s |
| The same at 8d4d74e, timed in turn | 0.71, 0.79 and 0.83 s |
| `kill-bursts` on the reference network | 532 ms |
| `all-lies` on the reference network | 452 ms, and 852 in its worst 5 s |

[cost-of-fixes.md](../cost-of-fixes.md) and [last-storms.md](../last-storms.md) have more misses on busy cores, and waits that nobody explained.

**Cause, in part.** A switch can report only over a TLS session, and a controller that restarts has lost them all. It makes 1,200 handshakes a second on four cores, so it needs 50 s for the 60,000 switches that may have it as a home.
When the next two crash after 10 s, most switches have one home left or none, and their reports wait for handshakes at controllers that are in a burst. See also [only-silent-homes](only-silent-homes.md) and [backlog-after-outage](backlog-after-outage.md).

The regression since 8d4d74e was not traced. The simulated switches ran 0.8 to 2.3 s late at p99, against 0.1, so the extra work may be the agents', and [backup calls](../backup-calls.md) are the suspect.

**What would fix it.** A transport with no session to lose, so that any switch can use any controller at once. Three orders of calls have been tried, and each only moved the wait.

**Since then** the sessions have gone: see [carriers-and-standbys](../carriers-and-standbys.md). The national drill's p99 was then 4.6 and 10.8 s, on a machine that was full: see [national-failover](../national-failover.md). With free CPU, a burst of 29,000 reports at one home takes 1.1 s at the default rate, and 0.4 s at a promised rate of 20,000.

On [separate machines](../national-on-separate-machines.md) it was 545 to 738 ms.

**The burst at one home is mended.** It takes 0.2 s at the default rate: see [bursts-in-one-commit](../bursts-in-one-commit.md).

**Now**, [on one quiet machine](../national-on-one-machine.md), the worst 5 s have 433 and 526 ms with no services, and 741 with them. On a busier host and another seed they had 442 to 916 with no faults, and **7 to 8 s with two liars**.

**With source routes, early receipts and the head start**, [on separate machines](../where-the-time-goes.md), the worst 5 s have 523 ms with services and crashes, and 418 with two stalling leaders.

**At 56751163**, the worst 5 s were within 500 ms in [three of thirteen runs](../separate-machines.md#the-final-code) with two faulty controllers, and at most 827.

**Test.** `TestABurstThatFallsOnOneHomePaysForOneCommit` in lab/sim. Only a drill shows the rest.
