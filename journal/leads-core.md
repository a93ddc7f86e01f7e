# Leads from a model tester of the core, at 13b75d06

## What held

The record checker ran on the unchanged programs, and on the lab's controller for lies and power cuts. The machine was too busy to judge latency.

| Run | Controllers | Faults | Result |
|---|--:|---|---|
| seed 9101, before the new rules | 7 | 26 drawn episodes, with five recoveries | One linearizable read was tagged stale, which is a known bug. |
| seed 2 | 7 | a theft, one-way links, full disks at two and at all, a crash of all | Two rules broke by the checker's own mistakes, since mended. |
| seed 3 | 7, lab | thefts, damaged files, full disks, power cuts, replays, pardons | Only `inspect` complained, rightly, of kept blocks that the run had damaged. |
| seed 4 | 7 | failing calls to the disk | No rule of safety broke. The run ended early, since not all controllers turned fresh within 30 s, with the machine's load over 300. Likely that was the cause. It was not repeated. |
| seed 5 | 7 | the new episodes, and recoveries with and without a loss | All rules held. Each of the 18 new planted faults was caught. |
| seed 66 | 4 | drawn | All rules held. |
| seed 77 | 7, lab | drawn, with liars | All rules held. |

A controller was also killed in a checkpoint, at the write, the sync, the link and the rename of `snapshot`. Three of its checkpoint's writes and syncs failed with EIO. Each time it kept its memory, `inspect` passed, and it voted again.

## From reading, and not shown

| Where | Why |
|---|---|
| `blocktime.Clock.Read` | If all controllers start with slow clocks while a drain holds, block time should stay behind after the clocks are put right, until the drain ends. A step back and forth of ten minutes while they ran did no harm, in 3 of 3 runs. |
| `Copy.newest` (client/copy.go) | A stale copy raises the client's floor without `floor.doubt`. A later read may then call a version fresh that fewer than five disks have. |
| `Client.choose` | `AtLeast` takes a version on the caller's word, as `At` is known to. |
| `Machine.receiveRecord` (reporter), `checkReceipt` | An agent and `verify` take any true certificate for a receipt. A liar can give one early, and `cairnctl receipt` can export one from a stale read. The known cases cover only applications and plan changes. |
| `recoveryStep` | A controller on an empty or restored disk may give its whole view to a removed reader's key, between saving that view and turning fresh. It also refuses every reader that was added since its old plan. |
| `blocktime.Admits`, `Plan.admitInTime` | After an outage a lying leader may date a block at its parent's time. So it can commit a change whose two minutes ran out hours ago. |
| `Series.Next` (lookup) | A change of ducts gives no difference of a link, and a link's difference has no ducts. A watcher that replaces its links by the differences loses them. |

## Not tried

Clusters that start with 5, 6, or 8 and more controllers under the new faults. A thief with a lying home, or during a recovery. A full runtime folder. A kill at a checkpoint's last rename, or in the writing of `snapshot.a`: those traps did not fire.
