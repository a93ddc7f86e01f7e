# large-switch-reboots-late

**Found by** a model tester.

**How it shows.** A switch with 750 links reboots under a slow leader and a mute successor, and the worst 5 s have a p99 over 500 ms.

**Two causes are fixed.** The switch asked three or four controllers for a key at each neighbour's frame: 2,635 queries in the simulator. It now gathers them, and waits a moment for the answer about all its neighbours.
And flows that changed during a boot waited for the old table to be read. They are now queued like any others, so a driver that tells of its whole table at each start has it all reported again.

**Still open.** I took the queries for the main cause, and was wrong. On 32 idle cores, in turn, the worst window had 712, 765 and 862 ms before, and 723, 650 and 683 after. The simulator's worst wait was 177 ms even before,
with free CPU and no services. The rest was not traced. The links' commit follows the boot's, and the flows wait behind both and the rules of 6,000 services.

**Test.** `lab/cases/load/large-switch-reboots-late` is expected to fail. `TestALargeSwitchRebootsWithinThePromise` in lab/sim and `TestAChangeDuringABootDoesNotWaitForTheOldTableToBeRead` in internal/switches/reporter hold the two fixes.
