# sweep-outruns-packets

**Found** while tracing [paused-bridge-reads-as-loss](paused-bridge-reads-as-loss.md).

**How it showed.** A bridge was stopped for 6.5 s across a move of a path. The packets that had waited in it were dropped, in 7 of 16 trials.

**Cause.** Old rules go by the clock: a second after the last chance to decide a turn, and not after its report. In the deriver's test world, a fork that takes its turn late sees the old way swept in the very next round, 40 ms later.
Packets that it sent just before, or that a starved bridge's cache still sends the old way, find no rule.

**Fix.** The view dates each rule. The old way stays for 3 s from the turn's report, and until the fork has [acknowledged](../acknowledged-sweeps.md) that time. A packet that waits for longer than that in a later switch is still lost.

**Test.** `TestTheOldWayStaysForASecondAfterTheTurnIsReported` in internal/controller/forwarding.
