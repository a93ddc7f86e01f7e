# replayed-poll-counts-as-relayed

**Found by** a tester (a model).

**How it shows.** A neighbour that once carried a switch's poll sends it again an hour later. The controller logs the switch as relayed and counts it in `cairn_relayed_switches`. One repeat a minute keeps that up.

**Cause.** A poll is signed, but holds no time and no counter.

**What it does not do.** It cannot make `audit` doubt the switch: that goes by the view, which a poll changes only by its switch's own new entries.
A neighbour gets that doubt by signing their link down. That is meant, since the view cannot tell it from a dead switch, and the switch's next report ends it (`TestASwitchIsUnheardOnceItOwesAReport`).

**Fix.** A poll has the switch's clock, and the header of its newest certificate. It counts as relayed only if either is within a minute of the newest block, since a clock may be wrong and a switch that was long cut off has an old certificate.
It is answered in any case. So a replay prolongs the count by a minute at most, also at a controller that has restarted and remembers no earlier poll.
Ignoring a repeat of the last poll's bytes is no fix: an idle switch repeats itself, and a liar can take turns with two polls.

**Test.** `TestAReplayedPollMakesNoSwitchCountAsRelayed` in internal/controller/delivery.
