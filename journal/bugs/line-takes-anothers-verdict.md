# line-takes-anothers-verdict

**Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** An ingress filter was written by the ports' addresses, as the manual says. A line's frames never met their own port's rules, and with another port's address as their source 20 of 20 barred packets arrived.

**Cause.** Only IP packets were given their port's address. A line's frame has to keep its own.

**Fix.** The agent copies each rule for a port's address once for each line there, with the line's mark in the address's place. Two bits of the frame's source wait in the mark, so it is never a port's. [The options](../lines-at-filters.md#the-ports-address).

**Test.** `TestNothingGoesByBytesThatACustomerChooses` in lab/ovs/trial, on both datapaths; `TestALineGetsItsPortsVerdictWhateverItsSourceAndTags` in agent/internal/bridge; the case `leaks/line-takes-anothers-verdict`.

**Cost.** A filter has a flow more for each such rule and line, and two or more for each line. After a reload its lines lose frames until the agent has written those. [One gap is open](added-rule-waits-for-agent.md). A rule on a customer's own source address, which the manual never offered, no longer matches.
