# One meaning of saved

This undoes "Every receipt comes early" in [early-receipts](early-receipts.md), which broke [a promise](bugs/stale-read-lacks-receipt.md).

**What is needed.** Any three that return from a crash of all must prove the version to a reader, with no switch to help. Only a certificate proves it, and three cannot make one.
So the certificate must be on at least five of the seven disks before the receipt leaves. A sync after the commit votes cannot be avoided, nor a message that tells of it.

| Option | Verdict |
|---|---|
| Four disks | The other three may be the ones that return. |
| A stale controller shows its highest locked block | A lock is no certificate. A later term may drop that block. |
| Each voter syncs the commit votes that it has seen, and says so with its next vote | The same sync and message, but up to an interval later. |
| Each controller tells the switch itself, and saves the hop through the carrier | Five datagrams for each report in place of one, and old agents would not count them. |
| **The carrier waits for five words of "stored"** | Chosen. Readers already wait for them, so it takes no new message or sync. |

Only the last was built. A liar can still [give a receipt early](bugs/report-receipt-before-five-disks.md), as it could in 5be4ffd7, and `spec/receipt.pml` still covers that.

**The cost.** `storm+crashes+seconds-20` with seed 9042, on a quiet machine of 32 cores, three runs in turn: 31e5ff6a, whose product is 17bc9f12, and c5470600.

| ms | Early | After five disks |
|---|---|---|
| Median | 41.5, 41.6, 40.2 | 49.5, 51.9, 47.8 |
| p99 | 144, 146, 141 | 154, 163, 188 |
| From a cut to a verified route, p99 | 186, 177, 191 | 177, 183, 214 |

The national network was not measured. By the simulator's figures in early-receipts, it pays 30 to 60 ms at p99 with two controllers down.

**Applications.** The guarantees said that their receipts wait for five disks, and the API's reference that a receipt does not show five disks. Both were true: an honest controller waits, and the bytes prove only five signatures.
That is why the Go client polls. Both pages now say so.
