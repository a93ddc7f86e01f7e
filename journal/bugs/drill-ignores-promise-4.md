# A drill passed whatever its latency

**Found by.** A reader of the tests (a model).

**How it showed.** Runs with a p99 of seconds, or with thousands of failed reads, were headed "passed". The waits of a switch whose key was stolen were in no figure.

**Cause.** `Result.Passed` asked only about violations and lost updates. The latency figures include outages, where nothing is promised, so they could not be compared with the promise either.

**Fix.** `judgePromise` takes the updates that were offered while a quorum of honest controllers was connected, and cuts each wait off at the next outage. The promise is broken if their p99 is over
the plan's latency, in the run or in any 5 s. So it is if a read fails while one honest controller is connected. The drill prints the verdict, `result.json` has it, and `Passed` needs it.

A robbed switch's updates are timed like any others, and also judged alone, since one switch in thousands never moves a p99. The first drill showed why: with two liars telling `jam` on the small network,
the p99 was 327 ms, and the robbed switch's 1,489.

The exit status still follows `Safe`, which is the old `Passed`. Tests run drills on busy machines, where timing must not decide.

**Test.** `TestADrillSaysWhenTheFourthPromiseBroke` has ten records. `TestDrillWithAStolenSwitchKey` had demanded that the robbed switch's updates be untimed, and now demands that they be timed.

**Cost.** None in the product. The latencies of drills with a stolen key are no longer comparable with earlier ones, above all their maximum.

**Weighed.** Counting an outage's backlog from its end would call every long outage a breach, though writes are refused in one. It is left to `drain_s`. New updates that queue behind the backlog do count.
