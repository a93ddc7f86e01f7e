# outage-leaves-long-deadline

**Found by** the tester of load (a model).

**How it showed.** A site failed for 20 s, and one of its controllers came back first, with an empty disk. Six seconds after all seven voted again, one paused leader stopped commits for 2.4 or 4.8 s.

**Cause.** Four survivors and a controller without its memory are five complainers but four voters. About 30 terms ended with no certificate, which doubled the deadline to its cap. It then halved once in ten seconds.

**Fix.** A term counts against the deadline only if a quorum was answering pings as voters when it ended (`quorumVotes`). Liars cannot hide that quorum, and if they fake one in an outage the rule of
[deadline-doubles](deadline-doubles.md) undoes it 500 ms after commits resume.

**Test.** `TestAnOutageLeavesTheDeadlineAsItWas` in `lab/sim`. On 8d4d74e it finds a deadline of 2.4 s. In the tester's drill the pause then cost 149 ms.

**Cost.** In such an outage terms now go by at about ten a second, each with a line in the log and a record on disk, where they used to slow down.
That [voided recovery orders](rejoiners-void-every-order.md), so an honest controller without its memory no longer complains. The test now sends its complaints for it.

**Wrong guesses.** I first let a peer count as a voter for 500 ms after its last answer. Three terms fit in that, so the deadline still doubled once. It now uses the test that the monitor already had for a deaf peer.
The drill also failed once after the fix, with 1,198 ms, on cores that had a load of ten times their number. The leader had been replaced in 0.4 s there, and the figure above is from quiet cores.

**The drill is marginal on four slow cores**. At 6219bea its worst second had 169 ms. Two hours later, on a slower host, the same programs gave 411, 556 and 648 ms, and those of 2f2364d gave
621, 564, 491, 368, 505 and 421. Five of those nine are over the 500 ms. Wherever I read the log, the paused leader had been replaced in 0.1 to 0.2 s, so the long deadline is not back.
In the last run the cores were full, and the seconds before the pause already had 209 to 330 ms. A run beside it on 16 cores had 150 ms. Two other timed drills, of [only-silent-homes](only-silent-homes.md) and
[slow-link-then-stall](slow-link-then-stall.md), failed on 16 cores beside the test suite, and passed on 32 with nothing beside them.
