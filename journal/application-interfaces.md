# How applications reach their services

[application-writes](application-writes.md) has the view's side. This is the side that a provisioning system touches, and what it measured.
Before, a writer held two operators' keys, and managed 0.9 changes a second.

[Writes under load](writes-under-load.md) supersedes its drills, and has calls shared.

## Choices

**One call sends a write and returns its receipt.** To submit and then poll, as a change of the plan does, costs a poll of five controllers for each write.
The call is idempotent, so a client that cannot check Merkle proofs sends it to all and takes the answer that three give. The example in Python does that, and needs no protobuf library.

**An application connects with a reader's key.** Admitting the writing key as a reader would have touched seven checks of access, and given it no less to read. `keygen application` makes both, on one card.
So an application can read the whole view, and revoking takes two flags.

**One carrier for all writes in flight.** Reads pick a controller by chance. Writes that did so would lie in different lanes, and each home would wait for the number before to commit.
A late write goes to the next two in a fixed order, and whoever answers carries the rest. The wait of 200 ms is fixed, since a liar could ratchet up one that adapted. Its price is that an overload sends every write several times.

**A loser leaps.** Two holders of a key race for a number, and one with writes in flight is always ahead. Signing again with the next free number starved the other for the whole 3 s of the test, in 3 runs of 3.
It now skips a random count of numbers, whose bound doubles up to 128, and fills them with empty writes. Sixteen processes with one row each ended in 0.3 s.
With 2,000 rows each they took 6.8 s, where one process saves as many in about 5.2 s, and they used some 3,300 numbers for 128 writes.

**Calls are not merged.** Signing concurrent calls as one write would spare most of the cost of each. But one refusal fails the whole write, and its neighbours would need a second commit, which lands in the p99. It was not built.

**A long file is checked against the plan only.** A true rehearsal needs every owner's claims at its switches, so its cost would grow with all services. A conflict with a saved service can therefore stop a file midway.

**A watch of status compares lists.** Status is derived, and the index holds one version, so a difference would need it at two. Saved changes come in order from a mirror.

**Previews and the guards of drains read the plan's services,** and so were blind to the new ones. A proposal now carries the applications' too.

## Measured

One run each, of the reference network with round trips of 10, 20 and 25 ms. Seven controllers and the whole lab shared 14 cores, where the target gives the controllers alone 28.

| `cairnctl service`, with no storm | Time |
|---|---|
| put of one row, at 1,000, 83,000 and 690,000 services | 56 to 74, 52 to 69, and 65 to 76 ms |
| put of 1,000; of 50,000; of those again | 0.27; 8.1, and all carrying 5.4 s later; 2.7 s |
| put of a million that cross no link | stopped at 90 s, with 688,640 confirmed |
| list of 1,000, 83,000 and 690,000 | 0.05, 2.6 and 21 s |

| Drill, 16 applications, one operation a write | Saved a second | Writes' p99 | Reports' p99 | To carrying, p99 |
|---|---|---|---|---|
| 500 a second, in the storm | 493 | 147 ms | 255 ms | 1.2 s |
| 5,000 a second, in the storm, before the first two changes below | 1,353 | 54 s | 3.4 s | 77 s |
| 5,000 a second, with 100 updates a second and no reads | 1,997 | 12 s | 537 ms | 21 s |

No run had a violation or a failed write. But **the target of 5,000 a second within 150 ms is not shown**: the cores ran out. My guess was that HTTP would be the limit. In the last run it took a tenth of the controllers' time,
and forwarding about 40%. Each new service costs a route search at every controller, and a report from each switch on its path. So only a grant's rate keeps a key from slowing the switches' reports, and the lab's grants set none that matters.

| Change | Gain by itself |
|---|---|
| Verify writes in a batch, and remember them | 11 to 13 µs a write became 3.2 to 3.7 (`BenchmarkVerify16Writes`) |
| Wake only the calls whose numbers are saved | Waking all had been 4% of the time in the overload. Not timed apart. |
| Let searches round unsteady links wear the bounds, which they had never had built again | 138 to 148 µs a route became 96 to 100 (`BenchmarkSteady`, which has no readers to set off builds) |
| Doubt only the arcs that a search avoids | 110 to 125 µs became 88 to 96, on a busier machine |

The drills were not run again after the last two.
