# boot-deposes-leader

**Open.** Found in drills.

**How it showed.** While a whole network booted on the controllers' own machine, an honest leader lost its term in at least seven of seventeen drills whose logs were read.

**Cause.** A host that stalls cannot be told from one that has died. The deadline [makes room for stalls](../quicker-failover.md#honest-leaders-in-a-boot), but only once four peers have had one, and for 200 ms at most.
So a leader falls if its host is the first to stall, or stalls for longer. In one drill no block was certified in time, probably as the shared disk stalled.

**Harm.** One change of leader. Nothing is lost.

**Why it stays.** More room would delay every real failover. Room during a surge alone would not do, as most of these terms ended outside one.

No rule can make the test below pass beside `TestALongRoundTripGivesADeadLeaderNoMoreTime`. For 160 ms the voters see the same in both, and that one wants the leader gone by then. The cure is a host that does not stall.

**Test.** `TestALeaderKeepsItsTermWhenItsHostIsTheFirstToStall` in lab/sim is marked as known.
