# large-switch-reboots-late

**Found by** a model tester.

**How it shows.** A switch with 750 links reboots under a slow leader and a mute successor, and the worst 5 s have a p99 over 500 ms.

**Two causes are fixed.** The switch asked three or four controllers for a key at each neighbour's frame: 2,635 queries in the simulator. It now gathers them, and waits a moment for the answer about all its neighbours.
And flows that changed during a boot waited for the old table to be read. They are now queued like any others, so a driver that tells of its whole table at each start has it all reported again.

**Still open.** I took the queries for the main cause, and was wrong. On 32 idle cores, in turn, the worst window had 712, 765 and 862 ms before, and 723, 650 and 683 after. The simulator's worst wait was 177 ms even before,
with free CPU and no services. The rest was not traced. The links' commit follows the boot's, and the flows wait behind both and the rules of 6,000 services.

**Traced since,** in one drill at a tenth of the storm on four busy cores, so only the order of events counts. These wait in a row:

1. The claim's second report had 11 of the 750 links, as its gathering ended once the first was late. The boot took two receipts.
2. The other links went in 22 small reports, which nearly fill the part of the window that flows may use.
3. Each receipt covered seven of those, so they took three more. That fits `laneShare` in internal/replica/home, which holds a switch to a sixteenth of a lane in case its key is stolen.
4. Reports of 512 flows followed, five or so to a receipt. The services' rules go before all of the operator's flows.

No fix was tried. A larger share would lengthen [the worst delay](../../docs/reference/protocol.md#the-worst-delay) that a thief can cause. It may be enough to keep a part of each report for the operator's flows, and to let a claim gather for as long as answers come.

**Test.** `lab/cases/load/large-switch-reboots-late` is expected to fail. `TestALargeSwitchRebootsWithinThePromise` in lab/sim and `TestAChangeDuringABootDoesNotWaitForTheOldTableToBeRead` in internal/switches/reporter hold the two fixes.
