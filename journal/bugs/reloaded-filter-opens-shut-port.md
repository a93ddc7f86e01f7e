# reloaded-filter-opens-shut-port

**Found by** a tester (a model), at 7abe3d43.

**How it showed.** A tenant's port had the manual's ingress filter against spoofing. The port was replugged, and was shut as it should be. The operator added the flows again from a file saved with `ovs-ofctl dump-flows`, which has ports' numbers. The operator's flows were as before, but the port opened, and 20 of 20 spoofed packets arrived. `audit` exited with 0.
It showed in 2 of 2 runs, and in 1 of 1 with the flows added while the port was away (`EARLY=1`). With no reload, none arrived in 1 control.

**Promise.** A replugged port is shut until its flows have followed it, and "The old ones count as a part of the filter until you delete them" (`docs/using/filters.md`).

**Class.** hole, by plain use. It is a relative of `replugged-tenant-escapes-ingress-filter`.

**Cause.** `noteFilteredPort` in `agent/ovs/moved.go` takes a flow that is written again away from the port that it was filed under, and files it under whichever has the number now, here none. By the code, `mod-flows` does the same.

**Fix.** Only a deletion takes a flow from the port that it was written for. One for a number that no port has counts for the port that had it last, in the digest too. That last name is in the agent's memory, and in a note for as long as the number has flows.

**Test.** `TestFlowsThatAreWrittenAgainForAnOldNumberOpenNoPort` in agent/ovs, and the case `ovs/reloaded-filter-opens-shut-port`.
