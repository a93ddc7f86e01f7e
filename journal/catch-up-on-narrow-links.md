# Catch-up on narrow links

**Problem.** [A catch-up filled the links between sites](bugs/catch-up-fills-trunks.md), and the healthy five's votes waited in the same queue.

| Option | Verdict |
|---|---|
| A fixed rate | One that suits 40 Mbit/s would take minutes over a national view. Not built. |
| Only the follower's own site | Both controllers of a small site may be wiped, or one may lie. Not built. |
| The server paces its replies | That would also hold old and lying followers. But one that is still opening its folder answers no ping, so the server has no measure. Not built. |
| **The follower's window follows the delay of the answers** | Chosen. It needs one optional field, the size of a run, which an old server ignores. |

**Each step,** in the case: two are wiped in each round, and all share four cores of a busy machine. With no wipe, the slowest update of a round took 50 to 226 ms. With a wipe and links of 4 Gbit/s, it took 96 to 140.

| Step | The slowest update of each round, ms | Verdicts |
|---|---|---|
| A window for each peer at another site | 216 to 727 | wrong |
| Narrow peers of one site take turns, and rest while the own site serves | 172 to 760 | right, then late |
| The queue is judged against pings, with a target of 20 ms for 30 | 176 to 271, in four rounds | |
| The keeper asks other sites for short runs | 84 to 519 | right, right |

I called it fixed after the second step's one good play. Sampling the links' queues then showed two more causes. A new connection's first answers are all slow, so a whole piece's time had passed for the round trip.
And a second wave came after the controller voted again, from the keeper's old blocks.

**What is left.** Later rounds still have updates of 300 to 500 ms, and the links show queues of about 60 ms for up to a second. I did not trace those. A follower of 17bc9f12, or a liar, can still fill a link.

**The cost,** on wide links: the reference storm at round trips of 25, 45 and 60 ms, seed 9044, on 32 cores, three runs in turn. The national network was not measured.

| From a start to the first vote, s | 25a77011 | With all four steps |
|---|---|---|
| One is wiped | 0.70, 0.65, 0.67 | 0.90, 0.91, 0.92 |
| One was down for 5 s | 0.53, 0.58, 0.62 | 0.65, 0.48, 0.47 |
| Both of a site are wiped: the slower | 1.35, 1.27, 1.28 | 1.90, 1.70, 1.70 |

Old blocks that only another site has now make about ten times as many files.
