# A recovery from one desk

**Problem.** The loss of the largest site took about 50 commands and copies on seven machines: stop, seal and fetch from each survivor, then copy a folder to each member, apply and start. The survivors answered no reads
from the first seal until the order was signed and applied. And the more steps there are, the more ways to stop halfway: several bugs in `bugs/` are about abandoned orders.

**The constraint.** The evidence is good only if a survivor casts no vote after it (`WEAK_SURVIVORS_RUN` in `spec/recovery.pml`). So somebody must stop the survivors, and no single key may.

| Option | Commands on the desk | Why not, or why |
|---|---|---|
| A reader's key seals | 3 | One stolen reader's key stops the cluster. |
| The operators sign a call to seal, and later the order | 5, and two rounds of signatures | It works, but the signatures are the slow part, and the survivors are down between the rounds. |
| Take the evidence unsealed. Each survivor enters the signed order at once if it has not voted since. | 3 | Two survivors and three newcomers are a quorum, while the other two certify on with a site that has come back. The model finds it (`WEAK_OWN_PROMISE`). A refusal by the last survivor also leaves the first three out of the old cluster for good. |
| **The same, in two phases.** Each survivor is sealed for the signed order if it has not voted since, and signs a promise. Nobody enters without all the promises. | **3**: `draft`, `apply`, `status` | Chosen. One round of signatures, and nothing to undo until the order is applied: a site that returns makes the order void by its first votes. |

Only the chosen design was built. The third was checked in `spec/order.pml`, and the others were argued.

**How.** The steps are four requests at the API address. Sealing and entering end the controller's run, work on the closed folder with the code that `recover apply` has always used, and start a new run in the same process.
A restart took about 0.1 s with a tiny view. With the `tenth` network (a view of 7 MB), and all the programs sharing three cores, one run took 1.2 s to draft and 10.6 s to apply, and reads were fresh 4 s later. No larger view was tried. A seal inside the replica would have spared the restart, but would have been a second way to move a folder into an epoch.
A sealed controller starts halted, so it serves stale reads and can be reached for the next step, even after a crash.

New controllers get no view from the desk: they know only the founding plan's readers, and the desk's key may be younger. They join with the order's trust file and fetch the view from a survivor, as after any change of members.

**Withdrawal.** It lifts the seals and counts as a vote, so the order is void for good. Only one of the order's own signers may sign it. If any operator could, one rogue could hold up every recovery. A signer could have
withheld the signature anyway, and is left out next time. A seal passes only to a later order, or the withdrawal of an old one could be replayed to lift a new one's seal.

**Expiry** goes by each controller's own clock, since block time has stopped. A survivor judges it when it is sealed and not again, so an order cannot expire between the two phases.

**What went wrong on the way.** A controller first took its ring's newest version for the sign that it had entered. The ring shows no version without a certificate, so the desk sent the order again and again, and each
time the controller restarted. It now goes by the folder that it opened. And the first version read the folder for any reader at any time; that is a second copy of the view, so it is now done only without a quorum.

**Costs and limits.**

- Every named survivor must promise. One that dies between the draft and the apply means a new draft. Fewer promises would have weakened the claim about liars that the draft prints.
- Two readers' keys can keep a controller that has no quorum busy with these requests; [one could at first](bugs/reader-holds-up-recovery.md). The recovery by hand remains for that, and for survivors that cannot run.
- The product did not shrink. The desk's way, the receipts and the testimonies added about 1,500 lines, and the way by hand had to stay.
