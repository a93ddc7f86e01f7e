# roll-call-starved-by-breaks

**Found by** the tester of the fixes to links and gates (a model), by reading the fix of absent-soon-after-outage, and then on real bridges.

**How it showed.** Of four switches, two had been upgraded. Those two fell silent and their link was cut. After 330 s a fresh route still crossed it, unmarked. With all four upgraded it was marked in 94 s.

**Cause.** A pause of 20 s in all reports had become a break, and each break starts the 150 s again. An earlier agent reports about every 50 s, but its switch counts as a pacemaker by its
number, so in a small network almost every call was a break. Controllers that fail for 25 s every minute or two do the same.

**Fix.** The roll call also records when the last break of over 65 s ended. A switch that has been silent for 280 s since then is marked at any call. That is a minute between
reports, one short outage, and the whole 150 s after it.

**Test.** `TestShortBreaksDoNotPutOffAMarkForEver` in internal/state/view. `TestCheckerAgreesOnARollCallThatKeepsBreaking` holds the lab's model to it.

**Cost.** One more number in the record, which only paced heartbeats bring about, so stored blocks give their roots. While breaks keep coming, a mark takes 280 s and the time to the next call.

**Not chosen.** Recording which pacemakers run a paced agent mends only the upgrade. Ignoring a second break within 150 s brings back absent-soon-after-outage for a cluster that has just started.
