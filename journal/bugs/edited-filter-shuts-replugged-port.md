# edited-filter-shuts-replugged-port

**Found by** a model tester of tenants and filters.

**How it showed.** A filtered port was taken out and put in again, and carried once its flows were added again. Then one of its two allowed prefixes was deleted. The whole port was shut: 0 of 20 packets from the other prefix arrived. It showed in 2 of 2 runs, and not in 1 control.

**Promise.** A port that comes back with another number is shut only until its flows are added again.

**Class.** drop.

**Cause.** `leftBehind` in `agent/ovs/moved.go` goes on comparing the flows of the old number with those of the new, and does not remember that they once agreed.

**Test.** The case `ovs/edited-filter-shuts-replugged-port`. It is not fixed.

**Test.** `lab/cases/ovs/edited-filter-shuts-replugged-port`.
