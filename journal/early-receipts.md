# A receipt that comes early

**Problem.** An honest home gives a receipt once five controllers have the certificate on disk. A liar can give one as soon as five commit votes exist, and a switch [takes it](bugs/report-receipt-before-five-disks.md).
That was listed as lost data, from reading alone. Nobody had played the crash.

## What stands behind such a receipt

At the least, three honest controllers have voted to commit the block. Each synced the block and its lock before it voted. The certificate itself may be on no honest disk.

| Afterwards | Why the report stays | Checked by |
|---|---|---|
| Any later term | Five handovers include one of the three, so the term opens on that lock or a higher one. | The simulator's oracle, which takes liars to have signed everything |
| A fresh answer, or a barrier | It needs five pongs whose locks its version covers, and one of them is of the three. | The oracle, since this change |
| A power cut of all, and the liars gone for good | The same two rules, from the disks | `TestAnEarlyReceiptIsKeptByTheFirstFreshAnswerAfterAPowerCut` |
| A recovery that accepts no loss | It keeps the highest lock. | `TestRecoveryKeepsWhatOnlyTheLostSiteSawCertified` |
| Only three return, and one of them voted | That one has the block. The switch has the certificate, and shows it to a stale controller. | `TestAnEarlyReceiptBringsItsVersionBackToThreeControllers` |

The oracle used to date a version from its first commit at an honest controller. It now dates it from the honest vote that lets the liars certify it, and demands it of every fresh answer and barrier from then.
600 fresh seeds passed. Without the sync of the lock, the test of the power cut fails.

In the last row, the report showed 72 to 808 ms of simulated time after the switch could reach the three, over ten seeds.

## The options

| Rule | Result |
|---|---|
| A switch waits for f+1 controllers' receipts | Built, and dropped: 36 of 50 trials of delivery failed. |
| A receipt holds f+1 signed words of "stored" | Not built. It takes a signature for each controller and version, and no longer fits a datagram at 120,000 switches. |
| A commit vote waits until an earlier certificate is on disk | Not built. A receipt would then have to wait for later blocks, and prove in which block its report was. |
| **Leave the switch's rule, and prove what it gives** | Chosen. |

**What the others would buy.** After a crash of all, with no quorum back, a stale read lacks the report while the switch is out of reach, or if its agent has restarted too. That read is tagged stale, and is right for its version.
