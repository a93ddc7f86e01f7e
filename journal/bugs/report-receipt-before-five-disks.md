# report-receipt-before-five-disks

**Found by** the model that gave the client [one test of saved](../one-test-of-saved.md), by reading. It has not been shown on real processes.

**How it would show.** A lying home gives a receipt under a true certificate that fewer than five have stored. The agent tells its driver that the change is certified. After a power cut of all, three controllers that return may lack it.

**Cause.** `Machine.receiveRecord` takes one controller's record under any true certificate. Only honest controllers wait for five disks.

**Harm.** The report is not lost. Five controllers voted to commit its block, so at least three honest ones have the block and its lock on disk. That is as many as "five have the certificate" ensures beside two liars.
Any quorum that returns commits it again, and a recovery keeps it (`TestRecoveryKeepsWhatOnlyTheLostSiteSawCertified`). Until then a stale read may lack it.

**First attempt.** One fix was tried, and not kept. The standbys gave receipts too, and the switch took one only once f+1 controllers had shown that version or a later one. In the simulator:

| Test | Before | With the rule |
|---|---|---|
| `TestDelivery`, 50 trials | all pass | 36 fail |
| A lying leader and a lying home, 8 trials | all within 500 ms | 4 fail; one change waited 850 ms |
| One home withholds receipts | passes | a change is not saved in 500 ms |

One silent home of three is enough to stop that rule, so a switch would have to send every report to five. I did not build that, since it cannot close the hole. A switch that reaches one controller, or is relayed,
is promised receipts too, and a liar's early receipt has the same bytes as an honest one. Only a proof would do: f+1 signed words of "stored". Those take a signature for each controller and version,
one more round before each receipt, and about 200 bytes more in a receipt that already fills its datagram at 120,000 switches.

**Closed: nothing is lost.** Another model played the worst case, and [early-receipts](../early-receipts.md) has the argument. The product did not change.

**Tests.** lab/sim/earlyreceipt_test.go. They replace `TestOneControllersRecordCertifiesNoChange`, which showed only that one word is enough, and played no crash.
