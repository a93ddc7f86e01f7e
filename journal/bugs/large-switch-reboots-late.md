# large-switch-reboots-late

**Found by** a model tester.

**How it shows.** A switch with 750 links reboots under a slow leader and a mute successor, and the worst 5 s have a p99 over 500 ms.

**Two causes are fixed.** The switch asked three or four controllers for a key at each neighbour's frame: 2,635 queries in the simulator. It now gathers them, and waits a moment for the answer about all its neighbours.
And flows that changed during a boot waited for the old table to be read. They are now queued like any others, so a driver that tells of its whole table at each start has it all reported again.

**Those were not enough.** I took the queries for the main cause, and was wrong. On 32 idle cores, in turn, the worst window had 712, 765 and 862 ms before, and 723, 650 and 683 after. The simulator's worst wait was 177 ms even before,
with free CPU and no services. The rest was not traced. The links' commit follows the boot's, and the flows wait behind both and the rules of 6,000 services.

**Traced since,** in one drill at a tenth of the storm on four busy cores, so only the order of events counts. These wait in a row:

1. The claim's second report had 11 of the 750 links, as its gathering ended once the first was late. The boot took two receipts.
2. The other links went in 22 small reports, which nearly fill the part of the window that flows may use.
3. Each receipt covered seven of those, so they took three more. That fits `laneShare` in internal/replica/home, which holds a switch to a sixteenth of a lane in case its key is stolen.
4. Reports of 512 flows followed, five or so to a receipt. The services' rules go before all of the operator's flows.

**Why the simulator had missed it.** `creep` adds a twentieth of the passing time to its delay, and the test gave it one second. With four, and 6,000 old rules in the view, the simulator's worst wait was up to 1.2 s, as the drill's was.

**Three more causes,** from a list of the hub's reports and receipts in a drill with a twentieth of the storm's flows, on four busy cores:

| Cause | Fix |
|---|---|
| The claim cleared a lost table only if the switch had at most 16 flows by then. It had learnt about 90, so it deleted 6,000 rules one by one, in twelve reports ahead of all its flows. | The claim takes as many as fit. More than 16 may not make it bulk, or links would wait for a stream. |
| 750 link-ups are a fifth of a lane's window, and a switch had a sixteenth. | Its link-ups may borrow up to a quarter, which is paid back in 15 s. |
| The operator's flows waited until all 6,000 new rules were signed. | Fewer than 512 go ahead of a table of Cairn's own, in every second report at most. |

| Build | The drill, once each: last link, ms | Slowest flow | Services restored, p99 | The simulator's worst wait, by seed |
|---|--:|--:|--:|---|
| Before | 776 | 1,202 | 1,903 | 386 to 1,213, in five |
| With the first fix | | | | 245 to 579, in five |
| With the first two | 359 | 625 | 624 | 187 to 557, in eight |
| With all three | | | | at most 500, in twenty |

The low figures are of seeds in which the leader fell. The test gained ten idle seconds between the second row and the third.

The whole case, on 32 quiet cores at a9b02f8f, had a worst window of 281, 276 and 204 ms, and no update took over 390. Its control was not played.

**Tried and dropped.** At first any report could borrow. A table then used up the loan that the links needed, and a thief needed no neighbour's signature to have it.
The operator's flows at first went ahead only when a table of theirs would have had room, which behind Cairn's rules is almost never.

**Cost.** A thief can put a quarter of a window in a lane once in 15 s, which adds up to 94 ms to [the worst delay](../../docs/reference/protocol.md#the-worst-delay). That is by arithmetic: no lie plays it.
While the operator's flows keep changing, a table of repairs may have only half of the reports.

**Not mended.** Links past about 900, or those of a second boot within 15 s, still take a commit for each 230. Flows that come after a table of rules has been signed still wait for it: 6,000 rules are three commits.

**Test.** `lab/cases/load/large-switch-reboots-late`. In lab/sim, `TestALargeSwitchRebootsWithinThePromise` and `TestAHubOfServicesRebootsWithinThePromise`. In internal/replica/home, `TestASwitchsLinksBorrowALargerShareOnlyNowAndThen`.
In internal/switches/reporter, `TestAChangeDuringABootDoesNotWaitForTheOldTableToBeRead`, `TestASwitchThatHasLearntSomeFlowsAnewStillClearsItsLostTable` and `TestAFewFlowsDoNotWaitForATableOfCairnsOwn`.
