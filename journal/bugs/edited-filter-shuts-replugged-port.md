# edited-filter-shuts-replugged-port

**Found by** a model tester of tenants and filters.

**How it showed.** A filtered port was taken out and put in again, and carried once its flows were added again. Then one of its two allowed prefixes was deleted. The whole port was shut: 0 of 20 packets from the other prefix arrived. It showed in 2 of 2 runs, and not in 1 control.

**Promise.** A port that comes back with another number is shut only until its flows are added again.

**Class.** drop.

**Cause.** `leftBehind` in `agent/ovs/moved.go` goes on comparing the flows of the old number with those of the new, and does not remember that they once agreed.

**Fix.** Once all of an old number's flows have been written for the new one, they are compared no more, unless the port returns to that number. A second note beside the nameplate keeps this for the agent's next run.

**Cost.** One more flow for each such number. If the flows of two ports share the number, it gets no note, and a restarted agent compares them again.

**Test.** `TestAFilterThatHasFollowedItsPortMayBeEdited`, which fails without the fix, and the case `ovs/edited-filter-shuts-replugged-port`.
