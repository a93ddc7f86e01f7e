# ghost-flows

**Found by** the tester of Open vSwitch (a model), on real bridges.

**How it showed.** While Open vSwitch had paused its flow monitor, an older flow was written again and then deleted. The view kept it for good, through a survey too.

**Cause.** The bridge tells of no deletion of a flow that was added during a pause, and a rewrite counts as an addition. A survey listed the agent's own copy.

**Fix.** `openflow.Monitor` asks for the tables' sizes when a pause ends, and at each survey. The answer comes in order with the changes, and a pause can
only leave the copy too large, so equal sizes mean an exact copy. A table whose size differs is listed, and the differences are told.

**Test.** `TestAFlowThatIsDeletedWhileTheMonitorIsPausedGoes` in agent/ovs, which fails without the request at the end of a pause.

**Cost.** One small request for each pause and survey. Listing a table holds the bridge up, so a ghost in a table of 100,000 flows or more can
take its links down for a moment (see priority-flow-drops-links).

**Tried, and wrong guesses.** Listing the bridge at every survey is simpler, but would have done that every 15 minutes.
