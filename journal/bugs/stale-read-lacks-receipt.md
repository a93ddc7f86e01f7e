# stale-read-lacks-receipt

**Found by** a model that reviewed 17bc9f12 and wrote none of it, from the manual's own caveat. It then showed it on real processes.

**How it showed.** A power cut took a switch and all seven controllers just as the switch had a receipt. Four returned, and their stale answer lacked the report.

**Cause.** ebf18645 gave switches their [receipts early](../early-receipts.md), when no disk had the certificate. Readers and applications still waited for five disks, so "saved" had two meanings.
The guarantee and the record check's rule were then loosened to match.

**Fix.** That commit is undone, with the second list of the backlog. The record check again wants every receipt's version from any three that return.
The simulator's oracle now counts the disks behind each receipt, as it did behind each fresh answer. `lab/check` had no rule to put back.

**Tests.** `TestAReceiptWaitsForFiveDisks`, the oracle in every schedule, and the case.

**Cost.** One message delay and one sync for each report. [One meaning of saved](../one-meaning-of-saved.md) has the figures, and why nothing cheaper is sound.
