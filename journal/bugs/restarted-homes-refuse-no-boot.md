# restarted-homes-refuse-no-boot

**Found by** the tester of the rule that a version waits for the disks (a model). It was never released.

**How it showed.** Seven real controllers were killed, and four started again. The agents of six switches started 3 s later. In 46 s they got no refusal, and logged instead that their homes,
which were well and answered reads, had "stopped answering". With three killed and the other four left running they got 44 refusals as stale, and with the fourth release's programs after the restart 28.

Promise 4 says that without five controllers writes are refused. Nothing is lost: the switches settled within half a second of a fifth controller's start. An agent that had booted before the outage is refused as it should be.

**Cause.** An agent signs its boot report only once a home has greeted it with its certified record. A controller gives switches only versions that a quorum has on disk, and after a start it has yet to hear of
any. So it sends nothing at all, the agent has no report to send, and there is none to refuse. After 20 s the agent takes the silence for a dead connection.

**Fix.** A home with no version to give says so on each connection, by a refusal as stale that names no report. An agent that has no record yet passes it to its observer. Earlier agents ignore it.

**Considered.** Greeting from the controller's own disk would make that record a receipt for a version that no quorum is known to hold, which is [last-version-missing-after-crash](last-version-missing-after-crash.md) again.

**Cost.** One small message to each switch that connects to a controller which is starting. The agent still redials after 20 s with no record, and logs that.

**Test.** `TestRestartedHomesWithNoQuorumRefuseASwitchThatStarts` in internal/controller.

**Second test** (another model, on real controllers). All seven were killed and four, another four, or one started again, and then six agents. Refusals as stale came within 3 s (9, 12 and 1), and more after the agents redialled. Once the rest were back,
all settled within 0.6 s, and the links cut meanwhile were down. Agents that restarted together with one controller settled within 0.2 s, six times of six.
