# What limits the rate

## The problem

Beside CometBFT, Cairn held 22,500 reports a second against 35,000, and fell behind with 2.2 of its 3 cores busy. Nobody knew
why. The profile at 30,000 a second was no help: a third went on signatures, a fifth on switches' sockets, a sixth on the loop,
and nothing was spinning or blocked on a lock. So I changed one thing at a time, through settings that were never committed.

## Three causes, and none was a cost

Each row is one cluster of `lab/peers`, on a quiet 32-core machine with 3 cores a node, offered rising rates for 3 s each. Reports went
to one home, with a hedge of 500 ms. Cells are p50 / p99 in ms. One run each, on 88fc030 with larger batches of signatures.

| | 25,000/s | 32,000 | 40,000 | 48,000 |
|---|---|---|---|---|
| As it was | 278 / 522 | 248 / 627 | 543 / 1,490 | |
| Spare threads, and jobs at a lower priority | 71 / 216 | 86 / 284 | 331 / 745 | 505 / 1,590 |
| A window of 6 to 12 full blocks, not 1 to 6 | 71 / 144 | 90 / 226 | 169 / 380 | 456 / 1,171 |
| Both | 74 / 154 | 85 / 203 | 186 / 350 | 526 / 1,250 |
| Both, and hardly any escalation | 70 / 161 | 85 / 201 | 125 / 297 | 362 / 936 |
| The same without the lower priority | 68 / 121 | 78 / 175 | 143 / 288 | 305 / 858 |
| CometBFT | 108 / 189 | 138 / 272 | 468 / 1,019 | |

The first row also had the busiest host, so it looks worse than it was.

**The window fed on itself.** It shrank whenever a block took longer than the deadline. But a round was slow mostly because each of its
dozen hand-offs waited behind a job of 5 to 10 ms, and a smaller window does not shorten that. At its floor it carried 1,260 reports in a
round of 150 ms. Those were the idle cores.

**Go's scheduler has no priorities**, and looks at the sockets only every 10 ms while all its processors are busy. With more threads than
cores it is the kernel that shares them, and it favours a thread that has just woken. I expected a lower priority for the jobs' threads to
be the larger part of that. It was worth nothing, and was not kept. `internal/cores` is what remains.

**Copies.** A report that took over 70 ms went to two more homes, and was escalated to six peers. [homes.md](homes.md) and
[escalation.md](escalation.md) have what became of those. With the window mended, Cairn all but held 48,000 a second (p99 516) with a fixed long hedge,
and collapsed at 30,000 with the agent's real rule.

## The window, twice more

A window of four blocks that aimed at two deadlines failed the simulator's test of slow disks. There one sync takes a whole window, so
blocks become final in lumps; the voters stop counting a leader as busy two deadlines after its last proposal, which was just before the lump
arrived. Doubling the window only while busy failed in the same way. I landed that by mistake, through a pipe that hid the test's status,
and mended it two minutes later.

What is built: a busy leader aims at one and a half deadlines, and opens the window to a whole burst at once only if recent rounds were
quick. A full block is half the largest allowed, so that the leader, the voters and the homes each have one to work on.

A leader used to verify every 2 ms and cut a block every 5, out of step. It now verifies once and cuts at once. Batches of signatures also
wait while all workers are busy, so they grow when it matters. Neither was measured apart.

## Verifying each report on three controllers, not seven

That left signatures as the largest cost, at about 22 of 54 µs a report. One of any f+1 controllers is honest, so three checks are enough.

| Design | Why not, or result |
|---|---|
| A voter skips the check once f+1 have voted | By then it has done the work, unless it waits. It does nothing for the leader, which is the bottleneck. Not built. |
| The leader trusts a home's signed batch, and blocks carry that signature | One bad home then ends a term, and the formats of blocks and proofs change. Not built. |
| Skipping four sevenths of the checks, with no protocol, to find the ceiling | 48,000/s at 125 / 352, and 56,000 at 304 / 738. So at most about a fifth more. |
| A home sends a large batch to f partners too; each tells all what it has verified; nobody waits for that | Built: 1cef822. |

The last, against the commit before it, alternately. Three clusters each; the host's noise shows in the spread.

| p99, ms | 40,000/s | 48,000 | 56,000 |
|---|---|---|---|
| Every controller verifies | lost at 30,000; 206; 1,087 | 348 | 685 |
| Shared | 413; 193; 557 | 273; 237; 369 | 1,311; 421; 1,207 |

In the reference storm the p99 was 115 against 113 ms, and with 3 cores a node 126 against 159, one run each. So it was better, by
about an eighth in rate in the one pair that the host left alone. The leader still verified nearly everything, since its partners' word came no sooner than the
reports did.

I removed it (dc2c01d). It met no target that was missed without it. And it changes what happens past the promise: three liars could commit a
forged report, and get an honest leader convicted, where now that takes five. For a carrier whose storm is a tenth of this rate, that is a bad trade.

## Why not twice CometBFT

CometBFT runs Cairn's own checks and view, so it gained from the same work: the cheaper view, the spare threads and the nearest home took it
from about 35,000 to 48,000 a second in single trials of 3 s. In the full comparison, with trials of 8 s, it held 37,500 and Cairn 35,640. Both then spend most of their time in the same code. Twice its rate is 30 to 40 µs a report on three cores, and
signatures, parsing and applying take about 30 before a socket is read. Shared checks are the only design that Cairn can use and CometBFT cannot, and
their ceiling is a fifth. A faster library would help both alike.

## Still open

In the full comparison Cairn lost rates with a median of 65, 147 and 198 ms and a p99 near 600, the first at only 20,000 a second. So what ends a trial
now is a stall, not a lack of cores. The candidates are the copies made before the homes say that they are crowded, the first touch of a growing heap, and
the host. None has been tested.
