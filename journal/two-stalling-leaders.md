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
