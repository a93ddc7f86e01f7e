# Two stalling leaders in a row

At round trips of 25, 45 and 60 ms, T is 145 ms. Two leaders that talk on and send no cuts broke the promise in the simulator, with free CPU.

| Design | Verdict |
|---|---|
| Time the successor before its turn, or require its complaint | A liar behaves until it leads. It would catch only the lab's liars. |
| Draw the order of leaders by lot | Two in a row get rarer, and cost the same. Stored headers name their proposers. |
| A deadline from each voter's measured distances | All five must complain, so the farthest sets it. It saves 8 ms. |
| **Two hops once everybody else has acked** | Kept. |

T allows four hops because two of five acks may be liars', which the leader never got, so it needs the echoes. If all six others have acked, four honest acks are on their way, and the cut is two hops off.
A fellow can withhold its ack, but only for the first of the two. The second follows a leader that has just been deposed, and so counts as one of the faulty.

| `TestTwoLeadersInARowStallAtThePeak`, p99 of 5 s, ms | Before | After |
|---|--:|--:|
| Both ack | 461 | 358 |
| Both only answer pings | 516 | 438; 464 to 469 on three other seeds |

"Before" also lacks the [other changes](quicker-failover.md). By itself the rule took two `outrun` liars from 443 ms to 349, and two `slow` ones from 313 to 245.

**The floor** for any rule that gives each leader a round trip is about 50 (until due) + 2 × (60 + 30) + 30 + 125 = 385 ms.

**What it does not stop.** The short clock ends when a cut with a batch arrives, since its admission can honestly take longer. A liar that sends one useless cut gets all of T, and two such cost about 500 ms, by arithmetic. No lie plays that.
So the [bound](../docs/reference/protocol.md#the-worst-delay) is as it was.

## Every lie at the peak

`TestTwoControllersLieAtThePeak -every-peak` plays 36 lies, by c1 and c2 and by c2 and c4, at a fortieth of the storm. The slowest national p99s were `starve` 384 ms, `accuse` 359, `rival` 356 and `outrun` 349.
On the reference, 170 ms was missed by `starve` (303), `withhold` (266), `outrun` (229), and `accuse`, `echo` and `stuff` (about 215). Except in `outrun`, the leader kept its term, and I take the wait to be a switch's for its lying carrier.

At three tenths of the storm, `forge` and `replay` gave 177 ms and `dark` 122, so no backlog comes of the rules. The simulator does not charge for the work.

One gap in the lanes' earnings was found by reading, and is not played. A report earns in the first lane that shows it. A lying standby that shows a dead carrier's reports to the honest standby alone leaves that lane one window for each commit.
Showing them to three voters would get them committed. Letting an owner's copies always earn would close it, but would clog that lane after an honest crash.

## The second attempt

I first wrote the cleverest pair that I could think of. Both ack everything, and each leader leaves out one cut and sends all the others. Nobody can admit those, but they stop the short clock.
That is the "useless cut" above, and `TestTwoLeadersInARowEachLeaveOutOneCutAtThePeak` plays it.

| p99 of 5 s, ms (simulator, national, three seeds) | At the start | [Early receipts](early-receipts.md) | And both rules below |
|---|--:|--:|--:|
| Both ack, and send no cut (one seed) | 364 | 360 | 360 |
| Both only answer pings | 439, 471, 465 | 456, 429, 465 | 311, 289, 320 |
| Each leaves out one cut | not played | 485, 485, 491 | 452, 459, 452 |

The last row is the first rule alone, since nobody shirks there. The middle row has both.

**A voter times its own batch from its sending.** T's first two hops are for acks that liars kept from the leader, and for their echoes. An honest owner sent its batch to everyone, so no echo is needed, and the four hops began when it did.
A long batch may be slow to go out, so this takes off at most one hop. Without liars that is exact: five acks here are five at the leader one hop later. It applies only beyond the default round trip, where the time is for distance and not for a stall.

**A member that shirks is passed over.** Every honest member echoes a due batch within a round trip. One that has not done so when the leader's time is up is slow or lying, and would make a bad leader either way. It is only a preference, like distance, so it cannot stop the skipping of dead leaders.
A clever fellow acks late and keeps its turn. The first rule is what bounds that.

| Idea | Why not |
|---|---|
| Take the next leader from another site | Liars need not share one. Dead neighbours are skipped already. |
| Remember who failed as leader | Turns go round, so a deposed liar leads again only after five honest leaders have fallen. |
| Skip a number of leaders that is drawn from the last block | The leader can grind it, and one time in six nothing is gained. It would flatter the drills, which aim at the next in the order. |
| The short clock once the missing acker is known to be faulty | A late ack defeats it. |
| A short clock for a new leader's opening | It needs three hops and a sync, at the busiest moment. An honest leader that missed it would cost the crash of two another term. Not built. |

**What stands in the way.** Two clever leaders cost 2 × (T + a hop) and a commit, which is 2 × 175 + 105 = 455 ms, and the simulator gives just that. Only a smaller T would lower it, and no voter can know the leader's distances from the others.
Six liars among 19 still cost 655 ms at the default round trip, where T is all allowance for a stall: [worst-delay-over-promise](bugs/worst-delay-over-promise.md) stays open.

## Forgers that keep two in the dark

The national drill of liars plays `forge`, `replay` and `dark`. With 8,000 switches its worst 5 s had a p99 of 427 ms, and nothing committed for 288. The logs showed why. Three voters saw the forgeries, stopped listening to both liars, and complained at once.
The other two had been sent none, and gave each liar its whole deadline. The proof was in the three's lanes all that time, and counted only once committed.

A verified proof that the log would take now makes its subject unfit to lead at once. On four seeds in the simulator the p99 went from 179, 346, 345 and 175 ms to 210, 160, 167 and 187.
I did not let the two join the three's complaints instead: two of three complainers may be liars.

That drill, in turn on a busy machine, against a build of a few minutes earlier: the longest gap went from 380, 345 and 354 ms to 127, 82 and 96, and the worst 5 s from 470, 431 and 465 to 248, 335 and 336.
The two rules of the second attempt were timed only in the simulator.

## What is left

With the first two leaders telling each of the lab's lies in the simulator, the slowest national p99s are `outrun` 361 ms, `starve` 348, `shuffle` 317, and `echo`, `rival` and `stuff` 300.
On the reference, 150 ms is missed by `starve` (293), `withhold` (251), `outrun` (221), `echo` (189) and `censor` (162). In the first two the leader keeps its term, and the figures match the switch's timer of 240 ms.
`outrun` costs two default deadlines, and a leader that stalls for 65 ms is meant to keep its term.
