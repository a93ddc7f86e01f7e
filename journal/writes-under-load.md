# Reports first, then writes, then laying

## The problem

Beside the reference storm, 5,000 writes a second [saved 1,353, and took the reports' p99 to 3.4 s](application-interfaces.md). The profile and the code showed four causes.

- Every round routed every new service again until its step was reported. With a step taking three or four rounds, that is about seven searches for each.
- Laying had a fixed budget, whatever the load.
- Writes in flight counted as a backlog of reports. That shut the API's door to a fifth, and could leave repairs one round in eight. A stolen key could do it with writes that wait behind a gap.
- A late write goes to more controllers, which made the rest later.

## The roofline

These are estimates from profiles, for seven controllers and the lab together. The drill's 5,000 writes add 3,250 services a second, and remove 1,500.

| Work | Cores |
|---|--:|
| The storm and its reads | 8 |
| Saving, at about 600 µs a write, of which calls were over half | 3 |
| Two searches for each new service, at 100 µs in each controller | 4.5 |
| About 18,000 reports of rules a second, at [570 µs](national-services.md) | 10 |

So 14 cores can save them all, but not lay them, and 32 have little room for a burst. Applying a write takes about 30 µs on the serial path, which is 15% of it at this rate.

## What was chosen

A round's result must not depend on a controller's load, or no three would sign it. But whether a controller decides a round may. So every round lays a trickle of the applications' services,
and rounds of odd ticks lay hundreds. A controller skips those while its commits are slow, and halves their number when one is followed by slowness. The halvings nest, so controllers still sign the same ones.
The price is that repairs then get every second round.

| Not chosen | Why |
|---|---|
| A budget that follows the storm in the view | It knows nothing of the cores. |
| Two results for a round, with and without laying | Of five honest controllers, three would always agree. But a decision would no longer be a function of its version. |
| Turning into the rules that are laid, with no second search | It would spare 2 cores. But a switch with a stolen key could report a rule that puts it on a new path. |
| Pacing removals | [It weakens a withdrawal](bugs/removals-outrank-reports.md). |

None of those was built. Writes that begin within 10 ms now share a call and a proof, and late ones narrow the client's window.

## Measured

`cairn-lab drill --rtt 10,20,25 --writes N`, on `meridian` with no services of the operators', and with the whole lab on the same cores. No run had a violation or a failed write.
The changes were not timed one by one, except that the first 14-core row after the change has no shared calls. Applications took turns only where it says so.

| Run | Saved a second | Writes' p50; p99 | Reports' p99, ms | To carrying, p99 | Waited for the host's CPU |
|---|--:|--:|--:|--:|--:|
| 32 cores, 10 s, before | 2,067 | 8.8; 14.9 s | 301 | 18 s | 11 s |
| after | 4,833 | 86; 324 ms | 131 | 16 s | 4 s |
| before | 2,022 | 6.3; 15.1 s | 256 | 17 s | 206 s |
| after | 3,706 | 2.6; 4.9 s | 310 | 38 s | 590 s |
| before | 1,340 | 14.3; 27.8 s | 1,702 | 34 s | 391 s |
| after | 4,875 | 0.2; 2.1 s | 284 | 25 s | 237 s |
| 14 cores, 15 s, after | 4,549 | 0.8; 5.7 s | 236 | 31 s | |
| 14 cores, 10 s, with turns too, beside other work | 4,136 | 1.2; 3.4 s | 390 | 36 s | |
| 14 cores, 10 s, one application at 1,000 | 991 | 80; 152 ms | 177 | 8 s | |
| 14 cores, 10 s, no writes | | | 109 | | |

Only the first pair had a quiet host. The waits are of all cores together, and those after the change include a second drill that was cut off.
**Only there did the cluster keep up with the writes and hold the reports' p99 within 150 ms. The writes' p99 and the time to carrying were missed in all.**

## What is left

Laying takes whatever keeps the quickest report within four round trips, so it doubles the reports' median before it yields. A lower bound would stop it whenever two controllers are down.
A bound that follows the recent least latency might serve both. To lay them all, a service needs fewer reports: its first drop is one of about four.

## Details at 0dd39ee7

### How applications are slowed

The controllers slow applications down by how long their reports take to commit. A round trip is the plan's, 25 ms by default.

| Reports | Applications |
|---|---|
| commit within 4 round trips | Up to 1,024 services are laid in a round. Applications take turns. |
| take longer | Rounds that take over 20 ms are skipped: three in four, after 2 s seven in eight, and after 8 s up to 31 in 32. |
| take over 5 round trips | Each controller also takes in only 200 writes a second. |
| fill the log | Writes get a 32nd of it. |

The Go client keeps up to 192 writes in flight, and as few as 32 while they take over 500 ms. It sends to one controller, and to two more after 200 to 350 ms without a receipt.
