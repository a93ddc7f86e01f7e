# restarted-homes-refuse-no-boot

**Found by** the tester of the rule that a version waits for the disks (a model). **Open.**

**How it showed.** Seven real controllers were killed, and four started again. The agents of six switches started 3 s later. In 46 s they got no refusal, and logged instead that their homes,
which were well and answered reads, had "stopped answering". With three killed and the other four left running they got 44 refusals as stale, and with the fourth release's programs after the restart 28.

Promise 4 says that without five controllers writes are refused. Nothing is lost: the switches settled within half a second of a fifth controller's start. An agent that had booted before the outage is refused as it should be.

**Cause.** An agent signs its boot report only once a home has greeted it with its certified record. A controller gives switches only versions that a quorum has on disk, and after a start it has yet to hear of
any. So it sends nothing at all, the agent has no report to send, and there is none to refuse. After 20 s the agent takes the silence for a dead connection.

**Test.** `TestRestartedHomesWithNoQuorumRefuseASwitchThatStarts` in `internal/controller` is marked as expected to fail.
