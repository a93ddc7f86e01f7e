# Late reports fed the overload

This supersedes the rules for copies and for backing off in [retried-bursts](retried-bursts.md).

## The problem

Once CPU was short, the national p99 went from 400 ms to [several seconds](national-on-one-machine.md). The simulator's CPU was free, so it had never shown that.

`TestLateReportsDoNotFeedAnOverload` gives each controller one core, on which a switch's message takes 200 µs and a peer's entry 600. A thousand switches send 1,000 reports a second, and once 500 more.
That one burst overloaded the cluster for as long as the load lasted.

## What was chosen

A switch's timer cannot tell a carrier that fails from a cluster that is slow. A controller can, by the reports that it carries itself, so it now decides.

- The first retry keeps its carrier, has no probe, and only has the standbys owe the receipt. They copy the report once it has waited well beyond their own.
- A controller with a standing queue, or one whose reports already break the promise, says for how long it wants no retry, probe or standby's copy. **It speaks only for itself**, so a liar's word spares only the liar.

## The steps

Each row adds to those above, with four seeds, or six in the last. A healthy report takes four messages. Submissions include repeats at one controller, which reach no lane.

| | p99, s | Messages for each report | Submissions | Recovers |
|---|---|---|---|---|
| Before | 5.9–10.1 | 41–57 | 5.6–9.7 | no |
| A retry is copied only when overtaken; the timer backs off | 3.1–3.7 | 25–28 | 4.0 | no |
| Controllers ask for quiet | 2.1–2.9 | 13–15 | 2.2–2.5 | no |
| The margin grows with the queue, and the measure outlasts a large commit | 1.3–1.5 | 11–12 | 1.8–2.0 | no |
| Lagging lanes are remembered; quiet standbys get no copies | 0.9–1.4 | 7.6–8.4 | 1.3–1.5 | yes |
| At dd6a98d5 | 0.8–1.4 | 7.8–9.2 | 1.3–1.5 | to 140 ms |

The first two rows had a plan for 20,000 reports a second and the rest one for 1,000, so the third step is confounded. With two crashes in the burst (`-collapse-crash`) the p99 went from 9.1–10.7 s to 1.6–2.2.

## A conviction was the larger cause

I had blamed the timer for the drill with two liars, and the rules above alone did not help it. Counting messages showed why. Pushes of a conviction were paced, but answers were not.
So three homes proved it to each switch at its next message, and each switch then told three homes and fetched a new one's keys, all during the failover. A controller now tells 100 switches a second, and none while it is slow.
A national network takes minutes to learn, and the standbys cover meanwhile. An idle switch also repeats a probe in proportion to how seldom it probes. Those two were not timed apart.

These are of the hurricane with 24,000 switches, 4,100 updates a second and no services, all on six cores of a busy machine. Each is one run.

| p99; worst 5 s, in ms | Before | The rules alone | With those two (75a27fe6) |
|---|---|---|---|
| Two forge, replay and hide blocks | 987; 1,252 | 1,475; 1,785 | 444; 583 |
| Nine controllers, and a site dies at each burst | 741; 922 | | 589; 726 |
| The loads before those, s | 32, 33 | 39 | 32, 41 |

A second pair with the liars, on a slightly later build, gave 598; 779 before and 327; 457 after.

## What it costs

- **An outage drains more slowly.** With 4,000 switches and dc1 cut off for 10 s it took 1.7, 1.9 and 1.7 s, against 1.2 and 1.4. The last two runs had mends for outages that did not help it. It was not traced. I suspect that a drain passes for an overload.
- In a burst, two censoring carriers cost a p99 of 212 ms in the simulator, against 123.
- A carrier that dies or lies just after asking for quiet can cost up to 3 s, if the standbys have asked too.
- A late report of a switch that seldom reports still takes seven to nine messages. Only busy switches send less than when all is well.
- The code grew, where it was meant to shrink.

A first wait that the switch lengthens from its own history was not built. A liar would get the longer wait after any outage, and most switches report too seldom to learn.

## A fix that missed the release

e1c34975 keeps a switch that waits for credit in an outage from backing off to 6.4 s. It came after the final figures and the last independent check, so it was taken out of 13b75d06.
It is back: see [switch-late-after-outage](bugs/switch-late-after-outage.md).
