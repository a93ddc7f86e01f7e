# Reads past a crash

## The problem

With two controllers crashing at each burst, a verified read had a p99 of 180 to 280 ms at the national round trips, where the furthest controller is 60 ms away. Reading the client gave three causes.

| Cause | Cure |
|---|---|
| A silent signer was waited for by the poll's slowest reply: 115 to 145 ms for one in the same room. | Each has a time of its own, by its round trip, after which one spare is asked in its place. |
| A silent lead sent the read back to a new poll. | The version in hand is used, as it already was when a lead was behind. The poll's lease still covers it, and a lying lead could always hold a read back to it. |
| Small batches went over HTTP/1.1, which needs a connection for each request under way. A distant spare had none open, so its answer took three round trips. | Only controllers within 6 ms are asked that way. The rest are asked over the HTTP/2 connection that the polls keep open. |

## Figures

`TestCrashesCostAReadLittleMoreThanTheWayToASpare` has the national round trips on a fake clock. This is the longest read, in ms, in each of ten runs. The cures were not timed apart.

| Crashed at the reader's site | Before | After |
|---|--:|--:|
| Two of three | 159 to 184 | 63 to 88 |
| One of two | 217 to 450 | 128 to 130 |
| Both of two | 134 to 150 | 86 to 90 |

A drill of a fifth of the national network, with two crashes at each burst, was played once before and once after. A read's p99 went from 181 to 123 ms, and its median from 38 to 40.
The second run's commits were slower, with a link-down's p99 at 453 ms for 297, and cut to route followed, at 517 for 317. Other code had changed between the two.

## Not done

- With one controller left at its site, a reader's lead and one signer are both distant in two batches of three, which is two round trips. Letting only near controllers lead would let two liars hold every read back.
- Shorter batches would take up to 6 ms off a read, for twice the requests. From a cut to a route, the p99 is set by the burst's commit, and in four drills it was 12 to 63 ms over that of a link-down's receipt.
