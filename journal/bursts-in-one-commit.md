# A burst in one commit

## The problem

In the simulator, where work takes no time, 29,000 reports at one home took 1,104 ms across the national round trips with two controllers dead. A thousand took 139.
[national-failover.md](national-failover.md) had let a lane run past its window by the load that it had *earned*, but only up to the promised rate times the promise.

## What I guessed, and what it was

I took that reach for the limit, as everyone had. Lifting it gained a twelfth. The limit was the lane's token bucket, at 20,000 reports a second.
A batch was meant to pay only for what it had not earned. But it pays when it is acked, and is checked only after that, so every batch paid in full.

Each row adds one change. Single seeded runs of `burstAtOneHome` in lab/sim, in ms.

| | 10,000 reports | 29,000 | 29,000, with 20,000 a second promised |
|---|--:|--:|--:|
| Before | 395 | 1,104 | 385 |
| A reach of 40,000 reports, whatever the plan says | 353 | 1,016 | 352 |
| Tokens are paid back once the batch has been checked | 168 | 210 | 195 |
| 256 batches in a lane, and no job of under 157 reports within a tick | 164 | 203 | 198 |

The last row is meant for real processes. There a burst comes over tens of milliseconds, a job began at 48 reports, and 128 such batches are only 6,000 reports.

## Why there is no burst size in the plan

A setting would have to be right, and a wrong one would show only in a disaster. The reach costs nothing while it is unused, and a liar cannot use it: what it can put ahead
of honest reports is still one window, at the same rate. So the reach is simply all that a home holds.

## What it costs

A liar can now have a controller hold 34 MiB of its batches, not 4, and 32 MiB that came a term late, not 2. None of that past the window is acked or checked.
It could have been fetched by a second liar at every heartbeat, so a controller now serves only what it has acked. A peer may fetch 20,000 such reports in a heartbeat, as it could under a promised rate of 20,000.

## The loop was not the limit

The plan was to take each report's work off the loop next. `BenchmarkOrdering` in internal/controller runs real controllers in one process, with no switches or datagrams. Offered 240,000 reports a second,
five of them on 14 Xeon cores backed 203,000, with 2.4 cores each. That is one profiled run, and includes parsing for the homes. In µs for each report, at each controller:

| All | Signatures | Making blocks, on the goroutine that leads it | The loop | Of that: hashing batches | Counting the load | `home.Submit` | TLS writes |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 12.1 | 3.8 | 1.6 | 1.5 | 0.15 | 0.10 | 0.07 | 0.08 |

The roofline is 9 in all, and 2 for a serial stage. The four items come to 6 ms for a burst of 15,000, and run beside the making of blocks. Moving them would need shared state outside the pure replica, so they stay.

What the profile did show was garbage: a stream's record is padded to 512 bytes, and was read and written through buffers of 128 and 160. With room for it, a burst among switches with few flows allocates 1,760 bytes a report, not 2,670.
Its CPU did not change, at 17.8 µs with the cadence.

In a drill of a fifth of the national network, with the leader and its successor crashed in a burst, the median report took 125 ms from its cut to its receipt. The wire needs about 120. That burst had only 1,150 reports.
At full size on separate machines the same way had taken over 200 ms before these changes. With services, the collector there took 35% of a controller's CPU, for the forwarding index's objects.

## The highest rate

It was not measured with four cores for each controller. With seven controllers and all switches on 14 cores, `lab/bench/peers` held 54,500 reports a second for 3 s, and not 59,600. A controller took 1.5 cores there, or 27 µs a report, datagrams included.
A drill of 40,000 updates a second overloads those cores. It lost nothing and changed no leader, with a p99 of 1.3 s. Each of these is one run.
