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
