# One loop owns an application's numbers

## The problem

Numbers have no gaps, so each write waits for all before it. But numbers were given out by callers, given up by each call's own timer, and filled by the next caller, under two semaphores and a lock.
Three hangs came of that: after [a cut](bugs/writer-locked-out-after-cut.md), [a bad write](bugs/bad-write-fails-good-ones.md) and [a low rate](bugs/low-rate-write-given-up.md).

## The design

One goroutine, which runs while there are writes, keeps one rule: whenever a caller's write is under way, so is a write for every open number below it. The list of lapsed numbers is gone, and
so is the code that filled a leap over a rival, since both are now just holes. The loop reads the grant twice a second while a write is stuck. That one read proves a revocation, shows progress within a call, and gives the rate.

Two simpler rules were thought through, and not built.

- **Never give a write up.** There would be no holes. But a write that its caller was told is unconfirmed could then be sent hours later.
- **Give up all at once.** A write that began just as a cut ended would fail with those that had waited 30 s.

## What went wrong

The first build failed its own test at a cut of 29.9 s. The test's servers swallow calls without closing them. The empty writes for the first numbers were saved, which counted as progress for the later calls,
and those then hung for another 30 s. Each call now ends after 8 s, and is made again.
